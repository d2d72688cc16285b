"""The peak load, scaled to a fleet, with every answer checked."""
