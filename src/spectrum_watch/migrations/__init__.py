"""Readers of superseded formats and rules. Each runs once, when a node opens old data."""
