"""Nova's API, microversions 2.1 to 2.79, and its hosts as Placement shows them."""

from skerry.api.compute import (
    absent,
    actions,
    aggregates,
    flavors,
    floating_ips,
    history,
    host_services,
    hypervisors,
    images,
    interfaces,
    key_pairs,
    labels,
    launches,
    migrations,
    providers,
    quotas,
    security_groups,
    serial_consoles,
    server_groups,
    server_lists,
    servers,
    usage,
    versions,
    volumes,
    zones,
)
from skerry.api.compute.calls import ComputeRoutes
from skerry.api.routing import Routes
from skerry.api.services import Services


def add_routes(routes: Routes, services: Services) -> None:
    versions.add_routes(routes)
    providers.add_routes(routes, services)
    serial_consoles.add_routes(routes, services)
    compute_routes = ComputeRoutes(routes, services)
    for resource in (
        *(launches, servers, server_lists, actions, labels, history, interfaces, volumes),
        *(
            flavors,
            images,
            key_pairs,
            server_groups,
            quotas,
            usage,
            zones,
            security_groups,
            floating_ips,
        ),
        *(hypervisors, host_services, aggregates, migrations, absent),
    ):
        resource.add_routes(compute_routes)
