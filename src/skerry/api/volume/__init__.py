"""Cinder's API, microversions 3.0 to 3.42."""

from skerry.api.volume.routes import add_routes

__all__ = ["add_routes"]
