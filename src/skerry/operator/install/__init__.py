"""Creating a fleet, and bringing its machines into it."""
