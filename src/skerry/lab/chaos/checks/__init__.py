"""Judges a recorded history against docs/guarantees.md. Nothing here asks the fleet anything."""
