"""The clients, which reach the lab only through its HTTP API."""
