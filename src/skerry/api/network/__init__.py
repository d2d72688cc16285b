"""Neutron's API: security groups, networks, subnets, routers, ports and floating addresses."""

from skerry.api.network.routes import add_routes

__all__ = ["add_routes"]
