"""A host's name may be an asset tag, which can be another host's number."""

import pytest

from tests.api.compute.test_host_look_ups import (
    HYPERVISORS,
    SERVICES,
    add_host,
    before_2_53,
    new_aggregate,
    register,
)


@pytest.fixture(params=["site-001", "site-002"])
def twins(fleet, request):
    numbered = register(fleet, "site-001", "rack7")
    return numbered, register(fleet, request.param, str(numbered.number))


def test_a_request_that_names_a_host_goes_by_the_name(fleet, twins):
    body = {"host": twins[1].name, "binary": "nova-compute", "forced_down": True}
    before_2_53(fleet.admin, "PUT", f"{SERVICES}/force-down", body).expect(200)
    shown = [fleet.admin.get(f"{SERVICES}?host={host.name}").json["services"] for host in twins]
    assert [service["forced_down"] for (service,) in shown] == [False, True]


def test_an_aggregate_goes_by_the_name(fleet, twins):
    numbered, tagged = twins
    aggregate = new_aggregate(fleet.admin)
    add_host(fleet.admin, aggregate, numbered.name).expect(200)
    fleet.admin.post(f"{aggregate}/action", {"remove_host": {"host": tagged.name}}).expect(404)


def test_a_path_goes_by_the_number_and_a_repeated_delete_takes_no_other_host(fleet, twins):
    numbered, tagged = twins
    shown = before_2_53(fleet.admin, "GET", f"{HYPERVISORS}/{numbered.number}").json["hypervisor"]
    assert shown["hypervisor_hostname"] == numbered.name
    for status in (204, 404):
        before_2_53(fleet.admin, "DELETE", f"{SERVICES}/{numbered.number}").expect(status)
    fleet.admin.get(f"{HYPERVISORS}/{tagged.id}").expect(200)
