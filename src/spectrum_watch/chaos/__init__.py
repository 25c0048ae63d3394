"""Fault injection against real processes, and an independent check of the recorded history."""
