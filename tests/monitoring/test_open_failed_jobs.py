"""What a planted error still holds up. Each case that passes is the same with no error."""

import pytest

from skerry.networks.copier import Copier
from tests.monitoring.test_failed_jobs import as_in_production, fail
from tests.networks.neutron import Neutron

FAR = "site-004"
OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/failed-job-holds-up-other-work.md"
)
pytestmark = pytest.mark.parametrize("fails", [False, pytest.param(True, marks=OPEN)])


def test_a_refused_first_port_is_undone_after_one_failure(make_fleet, monkeypatch, fails):
    def undo_or_fail(*arguments):
        return tries.pop(0)(*arguments) if tries else undo(*arguments)

    fleet, undo, tries = make_fleet(sites=4), Copier._undo_if_unused, [fail] * fails
    neutron = Neutron(fleet.tenant)
    network, web = neutron.network(), neutron.make("security_group", name="web")
    fleet.tenant.boot(site=FAR)
    fleet.world.run_for(6)
    as_in_production(fleet.leader(FAR), monkeypatch)
    monkeypatch.setattr(Copier, "_undo_if_unused", undo_or_fail)
    outside = [{"ip_address": "10.9.9.9"}]
    neutron.at(FAR).post("port", network_id=network["id"], fixed_ips=outside).expect(400)
    fleet.world.run_for(60)
    fleet.cut(FAR)
    neutron.delete("security_group", web).expect(204)
