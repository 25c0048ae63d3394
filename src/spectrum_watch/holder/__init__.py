"""The record holder: one replica of the map log."""
