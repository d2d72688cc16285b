"""Servers: launches, their life cycle, and the hosts that they run on."""
