"""A leader of 0.5.0 cannot withdraw an attempt, which must not cost a repeat its first answer."""

from skerry.compute.key_claims import WITHDRAW


def test_a_repeat_through_a_site_that_cannot_withdraw_gets_the_first_answer_and_keeps_it(fleet):
    for node in fleet.nodes("site-002"):
        del node.program.homes._store._writes[WITHDRAW.name]
    first = fleet.tenant.at("site-001").launch(key="k").expect(202).id
    other = fleet.tenant.at("site-002")
    assert other.launch(key="k").expect(202).id == first
    other.boot(1, "site-002")
    fleet.cut("site-002")
    other.launch(key="k").expect(503)
