"""No one request makes a step of the event loop long. Work is counted here, and not timed."""

from collections import Counter
from ipaddress import IPv4Network

import pytest

from simulation.fleet.pins import add_flavor
from skerry.compute.agents import reports
from skerry.compute.attachments.addresses.network import default_network, usable
from skerry.compute.attachments.pins import fitting
from skerry.compute.steps import engine
from skerry.mapper import homes
from skerry.models.hosts import Address
from skerry.monitoring.headroom import headroom_at
from skerry.runtime import long_work

SITE = "site-001"


def test_a_survey_of_a_pinned_flavor_counts_like_hosts_once_and_others_in_turns(
    make_fleet, monkeypatch
):
    fleet = make_fleet(sites=1, hosts=12)
    flavor = add_flavor(fleet.admin, "huge", 1, {"hw:mem_page_size": "1GB"}, 1024)
    fleet.tenant.boot(site=SITE, flavorRef=flavor)
    tries, in_cell = Counter(), fitting._in_cell
    monkeypatch.setattr(long_work, "SLICE_ITEMS", 1)
    monkeypatch.setattr(
        fitting, "_in_cell", lambda *each: tries.update([fleet.world.now]) or in_cell(*each)
    )
    (site,) = fleet.tenant.get(f"/fleet/v1/sites?flavor={flavor}").expect(200).json["sites"]
    assert site["fits"] == 12 * 16 - 1
    # Each guest that fits, and one more, is tried in two cells.
    assert sorted(tries.values()) == [2 * 16, 2 * 17]


@pytest.mark.parametrize("left", [0, 1])
def test_headroom_counts_a_full_network_in_small_steps(make_fleet, monkeypatch, left):
    fleet = make_fleet(sites=1, replicas=1)
    fleet.tenant.boot(site=SITE)
    node, network = fleet.leader(SITE), default_network(fleet.groups[SITE].number)

    def fill(tx):
        inside = (str(each) for each in IPv4Network(network) if int(each) in usable(network))
        for address in [each for each in inside if not tx.row(Address, each)][left:]:
            tx.put(Address(address=address, server_id=""))

    node.call(node.program.homes.write_now, fill)
    fleet.world.run_for(1)
    monkeypatch.setattr(homes, "MAX_ROWS_SCANNED", 300)
    rows = fleet.operator.run(headroom_at(fleet.operator.program, None, SITE))
    (own,) = (row.could_launch for row in rows if row.project_id == fleet.tenant.project_id)
    assert (own.servers, own.lacks_addresses) == (left, True)


def test_a_batch_of_reports_ends_once_its_time_is_up(make_fleet, monkeypatch):
    fleet, batches, take = make_fleet(sites=1), Counter(), engine.take_report
    monkeypatch.setattr(reports, "LONGEST_BATCH_S", -1, raising=False)
    monkeypatch.setattr(
        engine, "take_report", lambda tx, *rest: batches.update([tx.revision]) or take(tx, *rest)
    )
    fleet.tenant.launch(site=SITE, min_count=8, max_count=8).expect(202)
    fleet.world.run_for(2)
    assert list(batches.values()) == [1] * 8
