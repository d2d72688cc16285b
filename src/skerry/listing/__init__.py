"""Listings that span sites, each with a true upper bound on its age."""
