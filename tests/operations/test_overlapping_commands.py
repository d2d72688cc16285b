"""One command never writes back what it read before another changed it."""

import pytest

from skerry.operator.repair import homes
from skerry.runtime.errors import Conflict

SITE = "site-001"


def test_retiring_a_region_undoes_no_revocation_at_one_of_its_sites(make_office, monkeypatch):
    async def revoke_meanwhile(crew, regions, tell=homes._tell_of_moves):
        crew.save(crew.group(SITE).revoking("stolen"))
        await tell(crew, regions)

    office = make_office(sites=4, regions=2)
    monkeypatch.setattr(homes, "_tell_of_moves", revoke_meanwhile)
    office.world.run_for(2)
    office.run(homes.retire, "region-01")
    office.world.run_for(5)
    mapped = office.fleet.leader("site-004").program.homes.topology.group(SITE)
    assert (mapped.region, [*dict(mapped.revoked)]) == ("region-02", ["stolen"])


def test_the_register_refuses_a_group_that_was_read_before_its_last_change(make_office):
    crew = make_office().crew
    stale = crew.group(SITE)
    saved = crew.save(stale.revoking("stolen"))
    with pytest.raises(Conflict, match="Another command has changed site-001"):
        crew.save(stale)
    assert crew.group(SITE) == saved
