"""A refusal for want of rights does not say that the site which gives it is silent."""

from skerry.quota.mail import Mail
from skerry.quota.notes import Count
from tests.compute.test_finding_room import keyed_or_not
from tests.compute.test_siting import fill

CENTRE, HOLDER, HOME = "site-001", "site-002", "site-003"


def test_a_site_that_missed_the_censuses_does_not_blame_itself(make_fleet, monkeypatch):
    def accept(mail, sender, post, usual=Mail._accept):
        notes = [note for envelope in post[2] for note in envelope.notes]
        is_census = any(isinstance(note, Count) for note in notes)
        if mail._homes.group != HOLDER and not (mail._homes.group == HOME and is_census):
            usual(mail, sender, post)

    fleet = make_fleet(sites=4)
    tenant = fleet.tenant
    fleet.admin.set_limits(tenant.project_id, instances=2).expect(200)
    tenant.boot(site=CENTRE)
    tenant.boot(site=HOLDER)
    fleet.world.run_for(10)
    monkeypatch.setattr(Mail, "_accept", accept)
    text = tenant.at(HOME).launch(1, HOME).expect(503).body.decode()
    assert HOLDER in text
    assert HOME not in text


@keyed_or_not
def test_a_launch_with_no_site_says_which_site_lacked_rights(make_fleet, monkeypatch, key):
    fleet = make_fleet(sites=2)
    fill(fleet, CENTRE)
    tenant = fleet.new_tenant("new").at(CENTRE)
    fleet.world.run_for(3)
    monkeypatch.setattr(Mail, "_accept", lambda *_: None)
    text = tenant.launch(key=key).expect(503).body.decode()
    assert f"{HOLDER} was chosen, but could not take the launch: Cannot check the quota" in text
