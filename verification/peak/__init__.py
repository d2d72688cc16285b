"""Faults under the full peak, on several machines, and the judge of their record."""
