"""A hub in the inventory, and what the fleet never leaves to one."""

from pathlib import Path

import pytest

from simulation.fleet import Layout
from skerry.images.settling import keepers_for
from skerry.models.directory import Image
from skerry.net.topology import Topology
from skerry.operator.install.new_groups import plan_additions
from skerry.operator.install.spreadsheet import read_inventory
from skerry.recovery.deposits.quorums import candidates
from skerry.runtime.errors import Conflict, Invalid

HEADER, *ROWS = (Path(__file__).parents[2] / "examples" / "inventory.csv").read_text().splitlines()


def hub_rows(nodes, parent="oslo", name="alta", kind="node"):
    return [
        f"{name},north,{kind},node-{n},203.0.113.{len(name)}{n},,,,{parent if n == 1 else ''}"
        for n in range(1, nodes + 1)
    ]


@pytest.fixture
def plan(tmp_path):
    def plan(*rows, to=([], [])):
        path = tmp_path / "inventory.csv"
        path.write_text("\n".join([f"{HEADER},Parent", *rows, *ROWS]))
        return plan_additions(*to, read_inventory(path))

    return plan


@pytest.mark.parametrize("nodes", [1, 2, 3])
def test_a_parent_makes_a_site_a_hub(plan, nodes):
    sites = [group for group in plan(*hub_rows(nodes))[0] if group.kind == "site"]
    assert {site.name: site.parent for site in sites if site.parent} == {"alta": "oslo"}
    assert sites[0].name != "alta", "a region's first site keeps its pool of rights"


def test_hubs_take_the_last_numbers_whose_default_networks_are_smaller(plan):
    sites = [group for group in plan(*hub_rows(1))[0] if group.kind == "site"]
    assert max(sites, key=lambda site: site.number).name == "alta"


@pytest.mark.parametrize(
    ("rows", "fault"),
    [
        (hub_rows(3, "narvik"), "parent of alta is narvik, which is not a site"),
        (hub_rows(3, "north"), "parent of alta is north, which is not a site"),
        (hub_rows(3, "alta"), "which is a hub itself"),
        (hub_rows(3) + hub_rows(3, "alta", "vardo"), "which is a hub itself"),
        (hub_rows(2, ""), "needs 3 or 5. To make it a hub, give it a `parent`"),
        (hub_rows(4), "alta has 4 nodes"),
        (hub_rows(3, "os lo"), "is not a name"),
        (
            [*hub_rows(3), "alta,,host,alta-1,,4,4096,100,bergen"],
            "has the parent oslo on an earlier",
        ),
        ([*hub_rows(3), "alta,,region node,node-4,203.0.113.9:7401,,,,"], "needs a large site"),
    ],
)
def test_a_faulty_hub_is_refused(plan, rows, fault):
    with pytest.raises(Invalid, match=fault):
        plan(*rows)


def test_an_import_does_not_change_a_parent(plan):
    fleet = plan(*hub_rows(3))
    assert plan(*hub_rows(3), to=fleet) == plan(*hub_rows(3, ""), to=fleet) == ([], [])
    with pytest.raises(Conflict, match="set-parent"):
        plan(*hub_rows(3, "bergen"), to=fleet)


def test_no_hub_is_a_trustee():
    topology = Topology(Layout(sites=2, hubs=(3, 3, 3)).groups())
    assert sorted(candidates(topology, "region-01")) == ["site-001", "site-002"]


@pytest.mark.parametrize(
    ("large", "expected"), [(2, {"site-001", "site-002"}), (1, {"site-001", "site-003"})]
)
def test_a_hub_keeps_its_upload_only_for_want_of_a_second_large_site(large, expected):
    topology = Topology(Layout(sites=large, hubs=(3, 3, 3)).groups())
    image = Image(id="i", name="i", owner="p", keepers=("site-003", "site-001"))
    assert set(keepers_for(topology, image)) == expected
