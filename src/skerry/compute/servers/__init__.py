"""What may be done to a server that exists, and what is recorded of that."""
