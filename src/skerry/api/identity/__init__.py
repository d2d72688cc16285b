"""Keystone's v3 API, with one domain and three roles."""

from skerry.api.identity.accounts import AccountRoutes
from skerry.api.identity.auth import AuthRoutes
from skerry.api.identity.credentials import CredentialRoutes
from skerry.api.identity.fixed import add_fixed_routes
from skerry.api.identity.grants import GrantRoutes
from skerry.api.identity.trusts import TrustRoutes
from skerry.api.routing import Routes
from skerry.api.services import Services


def add_routes(routes: Routes, services: Services) -> None:
    add_fixed_routes(routes)
    AuthRoutes(services).add_to(routes)
    AccountRoutes(services.identity, services.homes.runtime).add_to(routes)
    GrantRoutes(services.identity.accounts, services.homes.runtime).add_to(routes)
    CredentialRoutes(services).add_to(routes)
    TrustRoutes(services).add_to(routes)
