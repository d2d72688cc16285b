import pytest

SIZE = ("--instances", 8, "--cores", 24, "--ram-mb", 98_304)
SITE = "site-002"


@pytest.mark.slow
def test_an_operator_reserves_quota_and_sees_what_the_site_could_launch(desk):
    tenant = desk.fleet.new_tenant("shop", cores=24)
    assert "has no reserves" in desk.attempt("quota", "reserves", "shop").stdout
    assert "no project 'nobody'" in desk.refusal("quota", "reserve", "nobody", SITE, *SIZE)
    assert "no site 'nowhere'" in desk.refusal("quota", "reserve", "shop", "nowhere", *SIZE)

    desk.run("quota", "reserve", "shop", SITE, *SIZE)
    assert "no room" in desk.refusal("quota", "reserve", "shop", "site-003", *SIZE)
    tenant.boot(SITE, "c8")
    (row,) = (row for row in desk.run("quota", "if-cut", SITE) if row["project"] == "shop")
    assert (row["idle"]["cores"], row["used"]["cores"], row["reserve"]["cores"]) == (16, 8, 24)
    assert "16 cores" in desk.attempt("quota", "if-cut", SITE).stdout
    (reserve,) = desk.run("quota", "reserves", row["project_id"])
    assert (reserve["site"], reserve["size"]["cores"], reserve["is_held"]) == (SITE, 24, True)
    assert "held" in desk.attempt("quota", "reserves", "shop").stdout
    tenant.launch("site-003").expect(403)

    desk.run("quota", "unreserve", "shop", SITE)
    assert "no reserve" in desk.refusal("quota", "unreserve", "shop", SITE)
    tenant.launch("site-003").expect(202)
