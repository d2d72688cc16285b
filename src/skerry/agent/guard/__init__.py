"""The root service that connects a host's guests to their site, and filters what they send."""
