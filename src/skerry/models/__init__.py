"""The records that the fleet stores."""
