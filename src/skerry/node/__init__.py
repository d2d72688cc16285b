"""One node: its configuration, its process and the services that it runs."""
