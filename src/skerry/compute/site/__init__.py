"""A site's hosts, aggregates and settings, and what admins do to them."""
