"""Keeping the members of a group together or apart."""
