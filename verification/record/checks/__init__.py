"""The checks, which read only the record."""
