"""The self-check: spoils a good record in many ways, to show that each check can fail."""
