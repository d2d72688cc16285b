"""A command acts on what has the name now, and refuses if that is in doubt."""

import pytest

from skerry.cli.quota import project_id_of
from skerry.compute.orders import HostSpec
from skerry.compute.site.host_admin import HostAdmin
from skerry.directory.placement import home_of
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import removal
from skerry.runtime.errors import Conflict, NotFound


def test_digits_are_a_hosts_name_and_never_anothers_number(make_office):
    office = make_office(sites=2)
    admin, run = HostAdmin(office.fleet.operator.program), office.fleet.operator.run
    tag = str(office.run(removal.host_named, "site-001-host-01").number)
    (tagged,) = run(admin.register(None, "site-002", [HostSpec(tag, 1, 1024, 10)]))
    assert office.run(removal.host_named, tag).id == tagged.id
    office.run(removal.remove_host, tag)
    with pytest.raises(NotFound):
        office.run(removal.remove_host, tag)


@pytest.mark.parametrize("name", ["rack7", "site-001-spare"])
def test_a_host_that_a_restored_site_still_lists_is_not_confused_with_the_real_one(
    make_office, name
):
    office, spec = make_office(sites=2), HostSpec(name, 1, 1024, 10)
    admin, run = HostAdmin(office.fleet.operator.program), office.fleet.operator.run
    (former,), (real,) = (run(admin.register(None, s, [spec])) for s in ("site-001", "site-002"))
    office.desk.enrolled(agent := Machine(name, "agent", "site-002", hosts=(spec,)))
    with pytest.raises(Conflict, match=f"{former.id} at site-001, {real.id} at site-002"):
        office.run(removal.remove_host, name)
    office.run(removal.remove_host, former.id)
    assert agent in office.crew.machines(office.crew.groups())
    assert office.run(removal.host_named, name).id == real.id


def test_a_projects_former_name_is_not_its_name(make_office):
    office = make_office(sites=6, regions=2)
    fleet, topology = office.fleet, office.crew.operator.topology
    project_id = fleet.new_tenant("first").project_id
    names = (f"name-{n}" for n in range(99))
    far = (name for name in names if home_of(topology, name) != home_of(topology, project_id))
    former, present = next(far), next(far)
    for name in (former, present):
        url = f"/identity/v3/projects/{project_id}"
        fleet.admin.request("PATCH", url, {"project": {"name": name}}).expect(200)
    assert office.run(project_id_of, present) == project_id
    assert office.run(project_id_of, former) != project_id
