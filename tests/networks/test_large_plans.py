"""What a project writes costs the links what it has changed, and holds no other project up."""

import base64
import random
from itertools import count

import pytest

from simulation.fleet.client import IMAGE_ID
from skerry.compute.attachments.ports.reads import PAGE_BYTES
from skerry.mapper import replace
from skerry.models.plans import Group, MovedPort, Plan, PlanPiece, StoredPlan
from skerry.models.ports import Port
from skerry.networks import remains, shares, storage
from skerry.networks.pieces import Pieces, each_name, head_of
from skerry.networks.recovery import digest_of
from skerry.runtime.pace import BURST_BYTES, BYTES_PER_S, MAX_WAIT_S
from tests.networks.neutron import ROOT, in_groups, path_of

GROUP, RULE, FAR, SETS = (
    "security_group",
    "security_group_rule",
    "site-004",
    "/fleet/v1/server-sets",
)


def add_rules(neutron, group, hundreds):
    text, ports = random.Random(1).randbytes, count(1000)

    def rule(port):
        same = {"security_group_id": group["id"], "direction": "ingress", "protocol": "tcp"}
        return same | {
            "port_range_min": port,
            "port_range_max": port,
            "description": text(100).hex(),
        }

    for _ in range(hundreds):
        rules = [rule(next(ports)) for _ in range(100)]
        neutron.client.post(path_of(RULE), {f"{RULE}s": rules}).expect(201)


def frames_between_sites(fleet):
    sizes = []

    def note(sender, receiver, frame):
        if sender.site != receiver.site:
            sizes.append(len(frame))

    fleet.world.internet.tap = note
    return sizes


def local(fleet, group):
    return fleet.leader(group).program.homes.local


def test_pieces_rebuild_a_plan_from_any_other_in_the_same_order():
    chance = random.Random(1)
    groups = [Group(id=f"g{n}", description=chance.randbytes(120).hex()) for n in range(900)]
    ports = [MovedPort(Port(id=f"p{n}", network_id="n", mac=""), "site") for n in range(50)]

    def draw():
        return Plan(
            version=chance.randrange(99),
            items={each.id: each for each in chance.sample(groups, chance.randrange(900))},
            moved={each.port.id: each for each in chance.sample(ports, chance.randrange(50))},
            deleted=tuple(chance.randbytes(16) for _ in range(chance.randrange(40))),
        )

    held = Pieces()
    for plan in (*(draw() for _ in range(8)), Plan()):
        held.take(Plan(), Pieces(draw()).parcel_for(held.names))
        while (got := held.take(head_of(plan), Pieces(plan).parcel_for(held.names))) is None:
            pass
        assert (got, digest_of(got)) == (plan, digest_of(plan))


def test_an_edit_sends_little_of_a_large_plan_and_a_new_site_gets_it_in_parcels(fleet, neutron):
    web, project_id = neutron.make(GROUP, name="web"), fleet.tenant.project_id
    add_rules(neutron, web, 9)
    fleet.world.run_for(3)
    sizes = frames_between_sites(fleet)
    fleet.tenant.boot(site=FAR, **in_groups("web"))
    neutron.at("site-003").make("network", name="by an endpoint that has no copy")
    assert 20_000 < max(sizes) < 64_000
    fleet.world.run_for(3)
    sizes.clear()
    rule = neutron.listed(RULE, "port_range_min=1400")[0]
    neutron.delete(RULE, rule).expect(204)
    fleet.world.run_for(3)
    assert max(sizes) < 48_000
    copy = shares.copy_of(local(fleet, FAR), project_id)
    assert len(copy.items) == 903 and rule["id"] not in copy.items
    home = local(fleet, fleet.regions[0])
    named = each_name(home.get(StoredPlan, project_id).pieces)
    assert sorted(named) == [row.name for row in home.query(PlanPiece)]


def test_a_plan_that_an_earlier_release_stored_whole_is_read_and_then_cut(fleet, neutron):
    web, project_id = neutron.make(GROUP, name="web"), fleet.tenant.project_id

    def store_whole(tx):
        tx.put(replace(storage.load(tx, project_id), pieces=b""))
        for row in tx.query(PlanPiece).all():
            tx.delete(row)

    async def write():
        await leader.program.homes.write_now(store_whole)

    (leader := fleet.leader(fleet.regions[0])).run(write())
    assert neutron.at(FAR).show(GROUP, web) == web
    neutron.make(GROUP, name="other")
    assert neutron.at("site-003").show(GROUP, web) == web
    assert not local(fleet, fleet.regions[0]).get(StoredPlan, project_id).plan.items


def paced(fleet):
    counts = (n.program.homes.runtime.counts for site in fleet.sites for n in fleet.nodes(site))
    return sum(each["bulky_changes_paced"] for each in counts)


def test_ten_edits_at_a_time_of_the_largest_usual_plan_are_small_and_never_paced(fleet, neutron):
    names = [{"name": f"{n:02}-" + "workers-" * 11} for n in range(95)]
    groups = neutron.client.post(path_of(GROUP), {f"{GROUP}s": names}).expect(201).json[f"{GROUP}s"]
    add_rules(neutron, groups[0], 7)
    oldest = neutron.listed(RULE, f"protocol=tcp&security_group_id={groups[0]['id']}")
    oldest.sort(key=lambda rule: rule["port_range_min"])
    fleet.tenant.boot(site=FAR, **in_groups(groups[0]["id"]))
    fleet.world.run_for(10)
    clients, before = [fleet.tenant.at(site) for site in fleet.sites] * 3, paced(fleet)
    for client in clients:
        client.get(path_of(GROUP, groups[0])).expect(200)
    sizes = frames_between_sites(fleet)
    for turn in range(4):
        rule = {"direction": "ingress", "protocol": "udp", "remote_ip_prefix": f"10.0.{turn}.0/24"}
        bodies = ({RULE: rule | {"security_group_id": group["id"]}} for group in groups)
        sent = [
            c.begin("POST", path_of(RULE), b) for c, b in zip(clients[:10], bodies, strict=False)
        ]
        assert {each.result().status for each in sent} == {201}
        sent = [client.begin("DELETE", path_of(RULE, oldest.pop(0))) for client in clients[:10]]
        assert {each.result().status for each in sent} == {204}
    assert paced(fleet) == before
    assert sum(sizes) / 80 < 90_000, "bytes an edit, on all links together"
    fleet.world.run_for(3)
    names = shares.names_in(local(fleet, FAR), fleet.tenant.project_id)
    plan = shares.copy_of(local(fleet, FAR), fleet.tenant.project_id)
    assert names.groups == {group["id"]: group["name"] for group in groups}
    assert remains.trimmed(plan, names).items == plan.items


def test_large_edits_are_slowed_and_not_refused(fleet, neutron):
    web, began_at = neutron.make(GROUP, name="web"), fleet.world.now
    add_rules(neutron, web, 9)
    assert paced(fleet) and fleet.world.now - began_at > (900 * 100 - BURST_BYTES) / BYTES_PER_S


def test_a_flood_of_small_edits_is_paced(fleet, neutron):
    web = neutron.make(GROUP, name="web")
    add_rules(neutron, web, 3)
    fleet.world.run_for(10)
    before, rule = paced(fleet), {"security_group_id": web["id"], "direction": "ingress"}
    texts = {f"10.0.{n}.0/24": random.Random(n).randbytes(120).hex() for n in range(90)}
    sent = [neutron.begin(RULE, **rule, remote_ip_prefix=p, description=texts[p]) for p in texts]
    assert {each.result().status for each in sent} <= {201, 429, 503}
    assert paced(fleet) > before


def test_ports_come_from_another_site_in_small_pages(fleet, neutron):
    network, text = neutron.network(site=FAR), random.Random(1).randbytes
    made = [neutron.port(network) for _ in range(30)]
    for port in made:
        tags = [text(127).hex() for _ in range(50)]
        fleet.tenant.put(path_of("port", port) + "/tags", {"tags": tags}).expect(200)
    sizes, ids = frames_between_sites(fleet), sorted(port["id"] for port in made)
    assert neutron.ids("port", "sort_key=id&sort_dir=asc") == ids
    assert neutron.ids("port", "&".join(f"id={each}" for each in ids)) == ids[::-1]
    details = fleet.tenant.get(f"{ROOT}/quotas/{fleet.tenant.project_id}/details")
    assert details.expect(200).json["quota"]["port"]["used"] == 30
    assert max(sizes) < PAGE_BYTES + 1000


@pytest.mark.parametrize("change", ["new", "small edit", "new user data"])
def test_large_records_are_paced_however_many_endpoints_send_them(fleet, change):
    size, is_edit = 22_500, change != "new"
    data, other_data = (base64.b64encode(byte * size).decode() for byte in (b"\0", b"\1"))
    # An edit rewrites all of a set but the user data that it leaves alone.
    metadata = {f"k{n}": "x" * 250 for n in range(120)}
    bulk = {"metadata": metadata} if change == "small edit" else {"user_data": data}
    server = {"flavorRef": "c1", "imageRef": IMAGE_ID, **bulk}
    clients = [fleet.tenant.through(n) for site in fleet.sites for n in fleet.nodes(site)] * 3

    def begin(client, name):
        wish = {"name": name, "sites": [FAR], "per_site": 0, "server": server}
        return client.begin("POST", SETS, {"server_set": wish})

    if is_edit:
        made = [
            begin(c, f"s{n}").result().expect(201).json for n, c in enumerate([fleet.tenant] * 36)
        ]
        fleet.world.run_for(10)
        urls, edit = [f"{SETS}/{m['server_set']['id']}" for m in made], {"min_ready_s": 7}
        if change == "new user data":
            edit = {"server": server | {"user_data": other_data}}
        sent = [c.begin("PUT", u, {"server_set": edit}) for c, u in zip(clients, urls, strict=True)]
    else:
        sent = [begin(client, f"s{n}") for n, client in enumerate(clients)]
    statuses = [each.result().status for each in sent]
    taken = len(statuses) - statuses.count(429)
    assert set(statuses) == {200 if is_edit else 201, 429}
    assert taken * size < BURST_BYTES + (MAX_WAIT_S + 1) * BYTES_PER_S
    begin(fleet.new_tenant("other"), "s").result().expect(201)
