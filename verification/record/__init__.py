"""Records real clients of a lab under faults, and judges the record. See README.md."""
