"""Listings by time of change, which must lose no change."""
