"""Received levels and emitter positions: numerics without I/O. See docs/location.md."""
