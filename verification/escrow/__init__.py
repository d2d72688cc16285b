"""Checks of the quota protocol, which run its real code on stores that are dictionaries."""
