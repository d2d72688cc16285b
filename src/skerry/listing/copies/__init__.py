"""Copies of sites' rows, and the search of them. Index nodes and sites share this."""
