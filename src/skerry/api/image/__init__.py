"""Glance's v2 API."""

from skerry.api.image.data import DataRoutes
from skerry.api.image.routes import ImageRoutes
from skerry.api.routing import Routes
from skerry.api.services import Services


def add_routes(routes: Routes, services: Services) -> None:
    ImageRoutes(services.homes, services.directory.images, services.quota.lookout).add_to(routes)
    DataRoutes(services).add_to(routes)
