"""What a seed runs. Each scenario takes a world, raises on a violation, and returns its tallies."""
