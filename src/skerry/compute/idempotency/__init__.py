"""Making a launch with a key land once, however often it is sent."""
