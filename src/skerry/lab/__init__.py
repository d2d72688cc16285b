"""A whole fleet of real processes on one machine or a few, with a WAN between its sites."""
