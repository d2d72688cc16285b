"""Skerry's own API, for what OpenStack's has no place for."""

from functools import partial

from skerry.api.fleet.healthz import check_health
from skerry.api.fleet.metrics import MetricsRoutes
from skerry.api.fleet.quotas import QuotaRoutes
from skerry.api.fleet.resources import ROOT, FleetRoutes
from skerry.api.fleet.server_sets import SetRoutes
from skerry.api.fleet.sites import list_sites, set_project_sites, show_project_sites
from skerry.api.routing import Access, Routes
from skerry.api.services import Services


def add_routes(routes: Routes, services: Services) -> None:
    routes.add("GET", "/healthz", partial(check_health, services.homes), Access.PUBLIC)
    routes.add("GET", f"{ROOT}/sites", partial(list_sites, services), Access.READER)
    own_sites = f"{ROOT}/projects/{{project_id}}/sites"
    routes.add("GET", own_sites, partial(show_project_sites, services), Access.READER)
    routes.add("PUT", own_sites, partial(set_project_sites, services), Access.ADMIN)
    MetricsRoutes(services).add_to(routes)
    FleetRoutes(services).add_to(routes)
    QuotaRoutes(services).add_to(routes)
    SetRoutes(services).add_to(routes)
