from cryptography.hazmat.primitives import serialization

from simulation.fleet.client import COMPUTE
from tests.api.things import PUBLIC_KEY, Things


def test_a_quota_update_with_one_bad_value_changes_nothing(fleet):
    url = f"{COMPUTE}/os-quota-sets/{fleet.tenant.project_id}"
    before = fleet.tenant.get(url).json
    for bad in ({"ram": -2}, {"ram": "lots"}, {"key_pairs": 1}, {"volumes": 1}):
        fleet.admin.put(url, {"quota_set": {"cores": 50} | bad}).expect(400)
    fleet.admin.put(f"{url}?user_id=someone", {"quota_set": {"cores": 50}}).expect(400)
    assert [fleet.tenant.at(site).get(url).json for site in fleet.sites] == [before] * 3


def test_a_quota_set_can_be_sent_back_as_it_was_read(fleet):
    url = f"{COMPUTE}/os-quota-sets/{fleet.tenant.project_id}"
    quota_set = fleet.admin.get(url).json["quota_set"] | {"cores": -1}
    del quota_set["id"]
    assert fleet.admin.put(url, {"quota_set": quota_set}).json == {"quota_set": quota_set}


def test_usage_counts_every_site_or_says_that_it_cannot(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    tenant.boot(2, "site-001")
    tenant.boot(4, "site-003")
    url = f"{COMPUTE}/os-quota-sets/{tenant.project_id}/detail"
    assert tenant.get(url).json["quota_set"]["cores"] == {"limit": 20, "in_use": 6, "reserved": 0}
    fleet.cut("site-003")
    assert b"site-003" in tenant.get(f"{url}?complete=true").expect(503).body
    assert tenant.get(url).expect(200).headers["skerry-unavailable-sites"] == "1"


def test_a_generated_key_pair_matches_and_its_secret_is_shown_once(fleet):
    url = f"{COMPUTE}/os-keypairs"
    made = fleet.tenant.post(url, {"keypair": {"name": "me"}}).expect(201).json["keypair"]
    private = serialization.load_ssh_private_key(made["private_key"].encode(), None)
    assert private.public_key() == serialization.load_ssh_public_key(made["public_key"].encode())
    assert b"PRIVATE" not in fleet.tenant.get(f"{url}/me").expect(200).body
    server_id = fleet.tenant.boot(site="site-002", key_name="me")
    assert fleet.tenant.show(server_id).server["key_name"] == "me"


def test_an_imported_keys_fingerprint_is_ssh_keygens(fleet):
    body = {"keypair": {"name": "me", "public_key": PUBLIC_KEY}}
    made = fleet.tenant.post(f"{COMPUTE}/os-keypairs", body).json["keypair"]
    assert made["fingerprint"] == "27:c6:3f:84:be:6f:a4:5e:eb:f9:4d:6e:bd:c8:bb:48"


def test_a_private_flavor_launches_only_for_the_projects_on_its_list(fleet):
    flavor = Things(fleet, fleet.tenant, "private").flavor
    fleet.tenant.launch(flavorRef=flavor).expect(202)
    fleet.new_tenant("other").launch(flavorRef=flavor).expect(400)


def test_a_server_group_lists_members_at_every_site(fleet):
    group = Things(fleet, fleet.tenant, "spread").group
    members = []
    for site in fleet.sites:
        server = {"name": "a", "flavorRef": "c1", "imageRef": "{image}", "availability_zone": site}
        body = {"server": server, "os:scheduler_hints": {"group": group}}
        body = Things(fleet, fleet.tenant, "").fill(body)
        members.append(fleet.tenant.post(f"{COMPUTE}/servers", body).id)
    shown = fleet.tenant.get(f"{COMPUTE}/os-server-groups/{group}").json["server_group"]
    assert sorted(shown["members"]) == sorted(members)


def test_a_disabled_service_takes_no_servers(fleet):
    admin = fleet.admin
    (service,) = admin.get(f"{COMPUTE}/os-services?host=site-002-host-01").json["services"]
    change = {"status": "disabled", "disabled_reason": "fan"}
    admin.put(f"{COMPUTE}/os-services/{service['id']}", change).expect(200)
    fleet.tenant.launch(16, "site-002").expect(202)
    fleet.tenant.launch(16, "site-002").expect(409)
    hypervisor = admin.get(f"{COMPUTE}/os-hypervisors/{service['id']}").json["hypervisor"]
    assert (hypervisor["status"], hypervisor["vcpus_used"]) == ("disabled", 0)


def test_a_list_of_hosts_counts_the_sites_that_did_not_answer(fleet):
    fleet.cut("site-003")
    reply = fleet.admin.get(f"{COMPUTE}/os-hypervisors").expect(200)
    assert (len(reply.json["hypervisors"]), reply.headers["skerry-unavailable-sites"]) == (6, "1")


def test_an_aggregates_zone_can_only_be_its_site(fleet):
    url = f"{COMPUTE}/os-aggregates"
    fleet.admin.post(url, {"aggregate": {"name": "a", "availability_zone": "new"}}).expect(400)
    made = fleet.admin.post(url, {"aggregate": {"name": "a", "availability_zone": "site-002"}})
    url += f"/{made.json['aggregate']['id']}"
    fleet.admin.put(url, {"aggregate": {"availability_zone": "site-001"}}).expect(400)
    added = fleet.admin.post(f"{url}/action", {"add_host": {"host": "site-002-host-01"}})
    assert added.json["aggregate"]["availability_zone"] == "site-002"


def test_a_limit_of_zero_lists_every_server_group(fleet):
    url, body = f"{COMPUTE}/os-server-groups", {"server_group": {"name": "a", "policy": "affinity"}}
    fleet.tenant.post(url, body).expect(200)
    assert len(fleet.tenant.get(f"{url}?limit=0").expect(200).json["server_groups"]) == 1
