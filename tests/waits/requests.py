"""The requests that are counted: every route, and the uses of a route that take another path."""

import re
from collections.abc import Callable

from simulation.fleet.client import COMPUTE, IMAGE_ID, Client, Reply
from simulation.fleet.fleet import PASSWORD
from simulation.world import Pending
from skerry.directory.placement import home_of
from tests.api.route_table import CASES, Case
from tests.api.things import NETWORK, SITE, Things
from tests.networks.neutron import Neutron, in_groups, on
from tests.quota.probes import idle_cores, remove
from tests.waits.stage import Stage, Trial, Work

Prepare = Callable[[Stage], Trial]
_STATES = ("stopped", "paused", "suspended", "resized")
_OF_NETWORKS = re.compile(
    r"{own_(network|subnet|router|port|floatingip|security)|{second_port|floating_network_id"
    r"|_volume}|'size'"
)
SITUATIONS: dict[str, Prepare] = {}


def name_of(case: Case) -> str:
    return str(case).replace(COMPUTE, "", 1) if case.path != COMPUTE else str(case)


def routes(stage: Stage) -> dict[str, Callable[[str], Prepare]]:
    """Makes all that the routes act on. Each then takes the site at which it enters."""
    fleet = stage.fleet
    things = {state: Things(fleet, fleet.tenant, state or "plain") for state in ("", *_STATES)}
    # Another tenant has the networks, so that the rest are counted for one that has none.
    builder = fleet.new_tenant("builder")
    built = {is_routed: Things(fleet, builder, "built") for is_routed in (False, True)}
    callers = {"anyone": fleet.anonymous, "admin": fleet.admin}

    def route(case: Case) -> Callable[[str], Prepare]:
        own = things[next((state for state in _STATES if f"{{{state}}}" in case.path), "")]
        if is_built := _OF_NETWORKS.search(text := f"{case.path} {case.body}"):
            own = built["{interface}" in text]
        request = case.method, *own.fill([case.path, case.body, case.headers])
        caller = callers.get(case.role, builder if is_built else fleet.tenant).using(
            case.microversion
        )
        return lambda entry: (
            lambda _: asking(
                stage, caller.at(entry), case.status, lambda client: client.begin(*request)
            )
        )

    # As at any site that has been in use, its nodes have learned who leads their region.
    for number in range(4 * len(fleet.regions)):
        admin = fleet.admin.at(stage.entry)
        project = Things(fleet, admin, f"warm-{number}").spare_project
        stage.touch(project)
        stage.projects_at[home_of(fleet.operator.program.topology, project).name] = project
    # Their copies of the directory are being read, too, so they know how old those are.
    for node in (*fleet.nodes(stage.entry), *fleet.nodes(SITE)):
        fleet.tenant.at(node).get(f"{COMPUTE}/flavors").expect(200)
    return {name_of(case): route(case) for case in CASES}


def asking(
    stage: Stage, client: Client, status: int, send: Callable[[Client], Pending[Reply]], **where
) -> Trial:
    def begin() -> Work:
        pending = send(client)

        def fault() -> str:
            reply = pending.result()
            named = int(reply.headers.get("skerry-unavailable-sites", 0))
            if reply.status != status or named > len(stage.missing):
                return f"got {reply.status}, naming {named} sites: {reply.body[:200]}"
            return ""

        return Work(lambda: pending.done, fault)

    if client.token != stage.fleet.admin.token:
        where.setdefault("project", client.project_id)
    return Trial(begin, client.endpoint, **where)


def situation(name: str) -> Callable[[Prepare], Prepare]:
    return lambda prepare: SITUATIONS.setdefault(name, prepare)


def tenant_with_servers(stage: Stage, *sites: str, **limits: int) -> Client:
    """It has two one-core servers at each of those sites, and enters at the stage's entry."""
    tenant = stage.fleet.new_tenant(f"web-{stage.world.now}", **limits)
    for site in sites * 2:
        tenant.at(site).boot(1, site, networks="auto")
    stage.settle()
    return tenant.at(stage.entry)


def launching(**order) -> Callable[[Client], Pending[Reply]]:
    return lambda client: client.begin_launch(**order)


def _with_rights_in_hand(is_local: bool, **order) -> Prepare:
    def prepare(stage: Stage) -> Trial:
        home = stage.entry if is_local else stage.other
        tenant = tenant_with_servers(stage, home)
        send = launching(**{"site": home} | order)
        return asking(stage, tenant, 202, send, home=home)

    return prepare


def _listing(path: str) -> Prepare:
    def prepare(stage: Stage) -> Trial:
        tenant = tenant_with_servers(stage, stage.entry, stage.other, stage.third)
        url = path.replace("NOW", _now(tenant))
        stage.world.run_for(2)
        return asking(stage, tenant, 200, lambda client: client.begin("GET", url))

    return prepare


def _now(tenant: Client) -> str:
    return tenant.list().json["servers"][0]["created"]


SITUATIONS |= {
    "a launch": _with_rights_in_hand(True),
    "a launch with a key": _with_rights_in_hand(True, key="key"),
    "a launch with no site": _with_rights_in_hand(True, site=None),
    "a launch with a key and no site": _with_rights_in_hand(True, site=None, key="key"),
    "a launch through another site": _with_rights_in_hand(False),
    "a launch with a key through another site": _with_rights_in_hand(False, key="key"),
    "a poll": _listing(f"{COMPUTE}/servers/detail?changes-since=NOW"),
    "a listing of three sites": _listing(f"{COMPUTE}/servers/detail"),
    "a search that finds servers": _listing(f"{COMPUTE}/servers/detail?name=vm&limit=1"),
    "a search that finds nothing": _listing(f"{COMPUTE}/servers/detail?name=other"),
    "a complete listing": _listing(f"{COMPUTE}/servers/detail?complete=true"),
    "a listing in another order": _listing(f"{COMPUTE}/servers/detail?sort_key=display_name"),
    "the ports of three sites": _listing(f"{NETWORK}/ports?status=ACTIVE"),
}


@situation("a node's first read of a copy")
def _(stage: Stage) -> Trial:
    tenant = stage.fleet.tenant.at(stage.third)
    return asking(stage, tenant, 200, lambda client: client.begin("GET", f"{COMPUTE}/flavors"))


@situation("a launch with a key, a host and no site")
def _(stage: Stage) -> Trial:
    admin, host = stage.fleet.admin.at(stage.entry), f"{stage.entry}-host-01"
    admin.boot(1, stage.entry), stage.settle()
    return asking(stage, admin, 202, launching(host=host, key="on a host"))


@situation("a repeat of a launch with a key")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, stage.entry)
    tenant.launch(site=stage.entry, key="key").expect(202)
    return asking(stage, tenant, 202, launching(site=stage.entry, key="key"))


@situation("a listing of one site")
def _(stage: Stage) -> Trial:
    url = f"{COMPUTE}/servers/detail?availability_zone={SITE}"
    tenant = stage.fleet.tenant.at(stage.entry)
    return asking(stage, tenant, 200, lambda client: client.begin("GET", url))


@situation("a launch that lacks rights, which the project's other site has")
def _(stage: Stage) -> Trial:
    """Some projects' spare rights are placed at a third site instead, so it may take a few."""
    for _ in range(5):
        tenant = tenant_with_servers(stage, stage.entry, stage.other, cores=12)
        remove(tenant, [tenant.boot(8, stage.entry)])
        remove(tenant, [tenant.boot(8, stage.other)])
        stage.settle()
        idle = sorted((idle_cores(tenant, site), site) for site in (stage.entry, stage.other))
        (least, short), (most, rich) = idle
        # Of the eight spare cores, some may have to rest outside both of their regions.
        if most > 8 - least - most:
            send = launching(site=short, min_count=least + most)
            return asking(stage, tenant.at(short), 202, send, home=rich)
    raise AssertionError("No project needed the spare rights of its other site.")


@situation("a project's first launch")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, cores=10)
    return asking(stage, tenant, 202, launching(site=stage.entry))


@situation("a launch at a site that the project has never used")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, stage.other, cores=100)
    return asking(stage, tenant, 202, launching(site=stage.entry))


@situation("a 403")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, stage.entry, stage.other, stage.third, cores=6)
    return asking(stage, tenant, 403, launching(site=stage.entry))


@situation("a lower limit")
def _(stage: Stage) -> Trial:
    project = tenant_with_servers(stage, stage.other, stage.third, cores=100).project_id
    admin = stage.fleet.admin.at(stage.entry)
    return asking(
        stage, admin, 200, lambda a: a.begin_set_limits(project, cores=5), project=project
    )


def in_a_group(stage: Stage, policy: str) -> tuple[Client, str]:
    tenant = tenant_with_servers(stage, stage.entry)
    body = {"server_group": {"name": "group", "policy": policy}}
    group = tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    stage.settle()
    return tenant, group


def _launch_in_a_group(policy: str) -> Prepare:
    def prepare(stage: Stage) -> Trial:
        tenant, group = in_a_group(stage, policy)
        return asking(stage, tenant, 202, launching(site=stage.entry, group=group))

    return prepare


SITUATIONS["a launch in an anti-affinity group"] = _launch_in_a_group("anti-affinity")
SITUATIONS["the first launch in an affinity group"] = _launch_in_a_group("affinity")


@situation("the members of a group at two other sites")
def _(stage: Stage) -> Trial:
    tenant, group = in_a_group(stage, "anti-affinity")
    for site in (stage.other, stage.third):
        tenant.at(site).boot(1, site, group=group)
    stage.settle()
    url = f"{COMPUTE}/os-server-groups/{group}"
    return asking(stage, tenant, 200, lambda client: client.begin("GET", url))


@situation("a launch with no site that its own site has no room for")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, cores=1000)
    for _ in range(stage.fleet.layout.hosts):
        tenant.boot(stage.fleet.layout.host_vcpus, stage.entry)
    stage.settle()
    return asking(stage, tenant, 202, launching())


@situation("a launch with no site that no site has room for")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, cores=1000)
    send = launching(cores=16, min_count=3)
    return asking(stage, tenant, 409, send)


@situation("a rebuild that keeps its user data")
def _(stage: Stage) -> Trial:
    tenant = stage.fleet.tenant.at(stage.entry)
    server = tenant.boot(1, SITE, user_data="aGk=")
    order = {"imageRef": IMAGE_ID}
    return asking(stage, tenant, 202, lambda client: client.begin_act(server, "rebuild", order))


@situation("an admin's read of a server")
def _(stage: Stage) -> Trial:
    url = f"{COMPUTE}/servers/{stage.fleet.tenant.boot(1, SITE)}"
    return asking(stage, stage.fleet.admin.at(stage.entry), 200, lambda a: a.begin("GET", url))


@situation("an admin's login")
def _(stage: Stage) -> Trial:
    nobody = stage.fleet.anonymous.at(stage.entry)
    return asking(stage, nobody, 201, lambda c: c.begin_login("admin", PASSWORD, "admin"))


@situation("a site's first launch with a security group of the project's own")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, stage.entry)
    Neutron(tenant).make("security_group", name="web"), stage.settle()
    return asking(stage, tenant, 202, launching(site=stage.entry, **in_groups("web")))


@situation("a launch on a network of the project's own")
def _(stage: Stage) -> Trial:
    tenant = tenant_with_servers(stage, stage.entry)
    network = Neutron(tenant).network(site=stage.entry)
    stage.settle()
    return asking(stage, tenant, 202, launching(**on(network)))
