"""The HTTP interface: OpenStack's services and Skerry's own."""
