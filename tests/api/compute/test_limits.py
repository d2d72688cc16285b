"""The limits of docs/reference/api.md: the last value that fits works, and the next is refused."""

from simulation.fleet.client import COMPUTE


def test_a_create_is_accepted_at_each_limit_and_refused_past_it(make_fleet):
    tenant = make_fleet(sites=1, host_vcpus=512).tenant
    for limit, refusal, fields in [
        (255, 400, lambda n: {"name": "名" * n}),
        (255, 400, lambda n: {"description": "名" * n}),
        (255, 400, lambda n: {"metadata": {"名" * n: "value"}}),
        (255, 400, lambda n: {"metadata": {"key": "名" * n}}),
        (128, 403, lambda n: {"metadata": {str(key): "" for key in range(n)}}),
        (60, 400, lambda n: {"tags": ["名" * n]}),
        (50, 400, lambda n: {"tags": [str(tag) for tag in range(n)]}),
        (255, 400, lambda n: {"key": "k" * n}),
        (500, 400, lambda n: {"max_count": n}),
    ]:
        tenant.launch(**fields(limit + 1)).expect(refusal)
        tenant.launch(**fields(limit)).expect(202)


def test_a_page_holds_at_most_a_thousand_rows_and_links_to_the_rest(make_fleet):
    tenant = make_fleet(sites=1, hosts=16, host_vcpus=64).new_tenant("large", instances=-1)
    for count in (500, 500, 1):
        tenant.launch(min_count=count).expect(202)
    page = tenant.get(f"{COMPUTE}/servers?limit=5000").json
    assert len(page["servers"]) == 1000
    query = page["servers_links"][0]["href"].partition("?")[2]
    assert len(tenant.get(f"{COMPUTE}/servers?{query}").json["servers"]) == 1


def test_an_oversized_body_or_query_is_refused(fleet):
    fleet.tenant.launch(user_data="A" * (1 << 20)).expect(413)
    fleet.tenant.list("&".join(["tags=a"] * 201)).expect(400)
