"""Glance's v2 API."""

from skerry.api.image.data import DataRoutes
from skerry.api.image.routes import ImageRoutes
from skerry.api.routing import Routes
from skerry.api.services import Services


def add_routes(routes: Routes, services: Services) -> None:
    images, long_work = services.directory.images, services.homes.runtime.long_work
    ImageRoutes(images, long_work, services.quota.lookout).add_to(routes)
    DataRoutes(services).add_to(routes)
