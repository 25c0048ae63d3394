"""Deterministic simulation of the production state machines. See docs/simulator.md."""
