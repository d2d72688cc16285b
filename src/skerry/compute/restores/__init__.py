"""Making a site's records match its guests again, as after a restore."""
