"""A restored region makes no rights while a limit that it lost may yet come back."""

import pytest

from skerry.directory import stragglers
from skerry.directory.taking_back import Word
from skerry.node.repair import going_back
from tests.operations.test_going_back import PLAIN, REGION, SITE
from tests.operations.test_stragglers import OTHER, bring_back, lose_with
from tests.quota.probes import fill
from tests.quota.test_restored_projects import keep_launching


def lose_a_lower_limit(office, site):
    tenant, admin = office.fleet.new_tenant("web", cores=20), office.fleet.admin.at(site)
    # Only a copy where a region's node stands confirms it.
    status = 504 if site == PLAIN else 200
    lose_with(office, site, lambda: admin.set_limits(tenant.project_id, cores=2).expect(status))
    return tenant


@pytest.mark.parametrize("asks_every_s", [stragglers.ASK_EVERY_S, 10])
def test_a_site_that_returns_is_counted_only_with_its_limit(make_office, monkeypatch, asks_every_s):
    monkeypatch.setattr(stragglers, "ASK_EVERY_S", asks_every_s)
    office = make_office()
    replies, stop = keep_launching(lose_a_lower_limit(office, SITE), OTHER)
    bring_back(office, SITE)
    stop()
    assert (replies.count(202), replies[-1]) == (2, 403)


@pytest.mark.parametrize(
    ("word", "limit"), [(Word(trusted=(PLAIN,)), 2), (Word(given_up=(PLAIN,)), 20)]
)
def test_nor_are_rights_made_before_the_operators_word_on_it(make_office, word, limit):
    office = make_office(sites=4)
    tenant = lose_a_lower_limit(office, PLAIN)
    bring_back(office, PLAIN)
    tenant.launch(1, OTHER).expect(503)
    office.run(going_back.take_back, REGION, word)
    assert len(fill(tenant, OTHER)) == limit
