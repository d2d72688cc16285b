import math
from pathlib import Path

import pytest
from msgspec.structs import replace

from skerry.compute.orders import HostSpec
from skerry.lab.geography import region_centres
from skerry.net.topology import Topology
from skerry.operator.install.inventory import Inventory, Machine, Site
from skerry.operator.install.new_groups import plan_additions
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.quota.atlas import Atlas
from skerry.runtime.errors import Conflict, Invalid

EXAMPLE = (Path(__file__).parents[2] / "examples" / "inventory.csv").read_text()
NEW_SITE = "".join(f"alta,north,node,node-{n},203.0.113.2{n},,,\n" for n in (1, 2, 3))


@pytest.fixture
def read(tmp_path):
    def read(text: str | bytes):
        path = tmp_path / "inventory.csv"
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return read_inventory(path)

    return read


def test_the_example_gives_nodes_with_https_and_hosts_with_sizes(read):
    machines = {machine.name: machine for machine in read(EXAMPLE).machines}
    node = machines["bergen/node-2"]
    assert (node.address, node.api) == ("198.51.100.12:7400", "https://198.51.100.12:8774")
    assert (machines["north/node-3"].role, machines["north/node-3"].site) == ("region", "tromso")
    assert machines["oslo-host-02"].hosts == (HostSpec("oslo-host-02", 64, 262144, 2000),)


@pytest.mark.parametrize(
    ("written", "port"),
    [("2001:db8::12", 7400), ("[2001:db8::12]", 7400), ("[2001:db8::12]:7401", 7401)],
)
def test_an_ipv6_address_gets_its_brackets_and_ports(read, written, port):
    machines = {m.name: m for m in read(EXAMPLE.replace("198.51.100.12", written, 1)).machines}
    node = machines["bergen/node-2"]
    assert (node.address, node.api) == (f"[2001:db8::12]:{port}", "https://[2001:db8::12]:8774")


@pytest.mark.parametrize("written", ["2001:db8::12:7400", "2001:db8::g", "a:b:c"])
def test_a_doubtful_ipv6_address_is_refused(read, written):
    with pytest.raises(Invalid, match=written):
        read(EXAMPLE.replace("198.51.100.12", written, 1))


@pytest.mark.parametrize(
    "saved",
    [
        "\ufeff" + EXAMPLE.replace("\n", "\r\n"),
        "sep=;\n" + EXAMPLE.replace(",", ";").replace("589824", "589.824"),
        EXAMPLE.replace(",", "\t").replace("589824", "589\u00a0824"),
        "Fleet inventory,,,\n,,,\n" + EXAMPLE + ",,,,,,,\n\n",
        EXAMPLE.replace("ram_mb,disk_gb", "RAM (MB), Disk GB,Notes").replace(",host,", ", Host ,"),
        EXAMPLE.replace("589824", '"589,824"').replace("144", "144.0").replace("4000", "4000.00"),
        EXAMPLE.replace("north,host", ",host"),
        EXAMPLE + "# Planned\n#alta,north,host,alta-host-01,,64,262144,2000\n",
        "rack," + "#7,".join(EXAMPLE.splitlines(keepends=True)) + "# Checked in May\n",
    ],
)
def test_a_spreadsheets_habits_do_not_change_the_meaning(read, saved):
    assert read(saved) == read(EXAMPLE)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("262144", "2.6E+05", "line 7: `ram_mb` is '2.6E\\+05'"),
        (",64,", ",6.4,", "line 7: `vcpus`"),
        ("262144", "262,144", "line 7: more cells"),
        ("oslo-host-02", "oslo-host-01", "line 7: oslo-host-01 is also on line 6"),
        ("bergen,north,host", "bergen,south,host", "line 12: bergen is in north"),
        ("tromso,north,host", ",north,host", "line 17: `site` is empty"),
        ("tromso,north,host", "tromso,north,server", "use one of"),
        ("192.0.2.12", "192.0.2.12:0", "line 3: .* is not HOST:PORT"),
        ("tromso,north,host", "#REF!,north,host", "line 17: '#REF!' is not a name"),
        ("kind", "type", "no header row"),
        *(
            ("192.0.2.12", typo, "line 3: .* is not an IP address")
            for typo in ("192.0.2.312", "192.000.002.012", "192.0.2", "192.0.2.1.2", "192.0.2.l2")
        ),
        ("192.0.2.12", "oslo..example", "line 3: .* nor a host name"),
        ("192.0.2.12", "0.0.0.0", "line 3: .* not the address of one machine"),
        ("192.0.2.12", "192.0.2.11:7402", "line 3: 192.0.2.11 already has a node of oslo, on"),
    ],
)
def test_a_doubtful_row_is_named_and_never_guessed_at(read, old, new, cause):
    with pytest.raises(Invalid, match=cause):
        read(EXAMPLE.replace(old, new))


def test_a_file_in_another_encoding_says_how_to_save_it(read):
    with pytest.raises(Invalid, match="CSV UTF-8"):
        read(EXAMPLE.encode("utf-16"))


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("oslo,north,node,node-3,192.0.2.13,,,\n", "", "oslo has 2 nodes, and needs 3 or 5"),
        ("192.0.2.11:7401", "192.0.2.11", "2 nodes have the address 192.0.2.11:7400"),
        ("192.0.2.11:7401", "192.0.2.11:8774", "2 nodes have the address 192.0.2.11:8774"),
        ("tromso,north,region node", "oslo,north,region node", "2 of the 3 nodes of north are at"),
        ("north", "oslo", "also on line"),
    ],
)
def test_an_unsound_fleet_is_not_created(read, tmp_path, old, new, cause):
    with pytest.raises(Invalid, match=cause):
        Register.create(tmp_path / "fleet", read(EXAMPLE.replace(old, new)))
    assert not (tmp_path / "fleet").exists()


@pytest.mark.parametrize(
    "spellings", [("2001:db8::1", "2001:DB8:0::01"), ("a.example", "A.Example.")]
)
def test_one_address_in_two_spellings_is_one_address(read, spellings):
    text = EXAMPLE.replace("192.0.2.12", spellings[0]).replace("198.51.100.12", spellings[1])
    with pytest.raises(Invalid, match="oslo/node-2 and bergen/node-2"):
        plan_additions([], [], read(text))


def test_an_import_takes_a_hosts_new_size_and_leaves_it_enrolled(read, tmp_path):
    with Register.create(tmp_path / "fleet", read(EXAMPLE)) as register:
        register.db.execute("UPDATE machines SET enrolled_at = 1")
        added = register.add(read(EXAMPLE.replace(",64,", ",96,") + NEW_SITE))
        assert register.machines(unenrolled=True) == added and len(added) == 3
        cores = {host.vcpus for machine in register.machines() for host in machine.hosts}
        assert 96 in cores and 64 not in cores


def test_an_import_adds_only_what_is_new_and_all_of_it_or_none(read, tmp_path):
    with Register.create(tmp_path / "fleet", read(EXAMPLE)) as register:
        before = register.groups()
        with pytest.raises(Conflict, match="other details"):
            register.add(read(EXAMPLE.replace("192.0.2.11", "192.0.2.99") + NEW_SITE))
        with pytest.raises(Conflict, match="would join oslo"):
            register.add(read(EXAMPLE + "oslo,north,node,node-4,192.0.2.14,,,\n"))
        assert register.groups() == before
        added = register.add(read(EXAMPLE + NEW_SITE))
        assert [machine.name for machine in added] == [f"alta/node-{n}" for n in (1, 2, 3)]
        assert register.group("alta").number == 4
        assert (
            len(register.add(read("site,kind,name,vcpus,ram_mb,disk_gb\nalta,host,h,1,1,1"))) == 1
        )


def test_the_most_central_site_of_a_new_region_is_its_hub():
    sites = [Site(name, "north", (x, 0.0)) for name, x in (("west", 0), ("east", 20), ("mid", 9))]
    nodes = [
        Machine(f"{group}/node-{n}", role, site.name, f"{group}:{n}")
        for n, spread in enumerate(sites, 1)
        for group, role, site in [
            ("north", "region", spread),
            *((s.name, "site", s) for s in sites),
        ]
    ]
    groups, _ = plan_additions([], [], Inventory(sites, nodes))
    topology = Topology(groups)
    for site in sites:
        topology.put(has_opened={site.name: True})
    assert [sites[0] for sites in Atlas(topology, str).regions.values()] == ["mid"]


def regions_at(positions, first=0, naming=()):
    """An inventory with one site in each region."""
    sites, machines = [], []
    for number, position in enumerate(positions, first):
        site, region = f"s{number}", f"r{number}"
        sites.append(Site(site, region, position))
        for group, role in ((site, "site"), (region, "region")):
            for n in (1, 2, 3):
                is_named = number in naming and role == "region" and n == 1
                address = f"{group}.example:{n}"
                machines.append(
                    Machine(f"{group}/node-{n}", role, site, address, keeps_index=is_named)
                )
    return Inventory(tuple(sites), tuple(machines))


def index_positions(groups):
    return [g.position for g in groups if any(member.keeps_index for member in g.members)]


@pytest.mark.parametrize("count", [3, 15, 50, 150])
def test_copies_of_the_index_stop_multiplying_and_stay_near_every_region(count):
    centres = region_centres(1, count)
    places = index_positions(plan_additions([], [], regions_at(centres))[0])
    assert len(places) == min(count, 15)
    ways = [min(math.dist(centre, place) for place in places) for centre in centres]
    assert max(ways) < 60 and sum(ways) / count < 25


def test_a_large_fleets_new_region_gets_an_index_only_if_it_is_far_unplaced_or_names_one():
    groups, machines = plan_additions([], [], regions_at(region_centres(1, 20)))
    later = regions_at([(1.0, 1.0), (500.0, 0.0), (510.0, 0.0), (), (2.0, 2.0)], 20, naming=[24])
    added = plan_additions(groups, machines, later)[0]
    assert index_positions(added) == [(500.0, 0.0), (), (2.0, 2.0)]


def test_a_fleet_of_any_size_has_whole_copies_in_as_many_regions():
    added, _ = plan_additions([], [], regions_at(region_centres(1, 80), 0))
    topology = Topology(replace(group, has_enrolled=True) for group in added)
    assert (len(topology.index_regions()), list(topology.index_parts())) == (15, [None])


def test_a_fleet_that_the_last_release_split_keeps_each_part_near():
    centres, groups, machines, history = region_centres(1, 50), [], [], []
    for first, last in ((0, 25), (25, 30), (30, 36), (36, 50)):
        added, more = plan_additions(groups, machines, regions_at(centres[first:last], first))
        if not groups:
            keepers = [g for g in added if any(member.keeps_index for member in g.members)]
            parts = tuple((g.name, number % 3) for number, g in enumerate(keepers))
            added = [replace(g, index_parts=parts) if g is keepers[0] else g for g in added]
        topology = Topology(groups := groups + [replace(g, has_enrolled=True) for g in added])
        machines += more
        regions = topology.index_regions()
        history.append({each.position: topology.index_part_at(each.name) for each in regions})
    assert [set(each.values()) for each in history] == [{0, 1, 2}] * 4
    assert history[2].items() < history[3].items()
    for part in range(3):
        places = [place for place, held in history[3].items() if held == part]
        ways = [min(math.dist(centre, place) for place in places) for centre in centres]
        assert len(places) >= 13 and sum(ways) / 50 < 30


def test_no_site_is_added_to_a_retired_region(read):
    groups, machines = plan_additions([], [], read(EXAMPLE))
    groups = [replace(group, retired=group.name == "north") for group in groups]
    with pytest.raises(Conflict, match="north is retired"):
        plan_additions(groups, machines, read(EXAMPLE + NEW_SITE))
