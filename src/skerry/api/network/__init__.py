"""As much of Neutron's API as clients need to boot a server and show its address. Read-only."""

from skerry.api.network.resources import add_routes

__all__ = ["add_routes"]
