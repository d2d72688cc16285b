"""The markers, sort keys and filters of the directory's lists, against what their rows show."""

from operator import itemgetter
from urllib.parse import urlsplit

import msgspec
import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE
from simulation.fleet.images import begin_upload
from simulation.world import World
from skerry.api.compute import flavors, server_groups
from skerry.api.compute import images as proxy
from skerry.api.identity import accounts
from skerry.api.image import listing as glance
from skerry.compute.site.host_admin import HostAdmin
from tests.api.lists import Listing
from tests.api.things import IDENTITY, NETWORK, PUBLIC_KEY

IMAGES = "/image/v2/images"
FLAVOR_KEYS = {
    "flavorid": itemgetter("id"),
    "id": itemgetter("id"),
    "name": itemgetter("name"),
    "vcpus": itemgetter("vcpus"),
    "memory_mb": itemgetter("ram"),
    "root_gb": itemgetter("disk"),
    "ephemeral_gb": itemgetter("OS-FLV-EXT-DATA:ephemeral"),
    "swap": itemgetter("swap"),
}
ACCOUNT_FILTERS = {
    "name=None": lambda row: row["name"] == "None",
    "name=beta": lambda row: row["name"] == "beta",
    **{f"enabled={no}": lambda row: not row["enabled"] for no in ("False", "0", "no", "off")},
    **{f"enabled={yes}": itemgetter("enabled") for yes in ("True", "1", "")},
    "domain_id=default": lambda row: True,
    "domain_id=None": lambda row: True,
    "domain_id=other": lambda row: False,
}
FILTERS = {
    "flavors": {
        "minRam=300": lambda row: row["ram"] >= 300,
        "minDisk=3": lambda row: row["disk"] >= 3,
        "is_public=false": lambda row: not row["os-flavor-access:is_public"],
        "is_public=true": itemgetter("os-flavor-access:is_public"),
    },
    "proxy": {
        "name=beta": lambda row: row["name"] == "beta",
        "status=active": lambda row: row["status"] == "ACTIVE",
        "minRam=2": lambda row: row["minRam"] >= 2,
        "minDisk=2": lambda row: row["minDisk"] >= 2,
        "server=s1": lambda row: row["metadata"].get("instance_uuid") == "s1",
        "type=backup": lambda row: row["metadata"].get("image_type") == "backup",
        "changes-since=2200-01-01": lambda row: False,
    },
    "images": {
        "size_min=3": lambda row: (row["size"] or 0) >= 3,
        "size_max=2": lambda row: 0 < (row["size"] or 0) <= 2,
        "tag=a&tag=b": lambda row: {"a", "b"} <= set(row["tags"]),
        "name=eq:beta": lambda row: row["name"] == "beta",
        "name=alpha&name=beta": lambda row: row["name"] == "beta",
        "name=in:beta,None": lambda row: row["name"] in ("beta", "None"),
        "deleted=false": lambda row: True,
    },
    "users": ACCOUNT_FILTERS,
    "projects": ACCOUNT_FILTERS
    | {
        "parent_id=default": lambda row: True,
        "parent_id=other": lambda row: False,
        "is_domain=no": lambda row: True,
        "tags=a,b": lambda row: {"a", "b"} <= set(row["tags"]),
        "tags-any=a,b": lambda row: {"a", "b"} & set(row["tags"]),
        "not-tags=a,b": lambda row: not {"a", "b"} <= set(row["tags"]),
        "not-tags-any=a,b": lambda row: not {"a", "b"} & set(row["tags"]),
    },
    "domains": {"enabled=1": lambda row: True, "enabled=no": lambda row: False},
}


@pytest.fixture(scope="module")
def crowd():
    """Four of everything, which differ in every field, and in another order for each."""
    with World(seed=1) as world:
        fleet = Fleet(world, Layout()).start()
        admin, tenant = fleet.admin, fleet.tenant
        for at, name in enumerate(("beta", "None", "delta", "alpha")):
            one, two, three = ((at * step + step) % 5 for step in (2, 3, 4))
            tags = [["a"], ["a", "b"], [], ["b"]][at]
            account = {"name": name, "enabled": at != 2}
            made = admin.post(f"{IDENTITY}/projects", {"project": account | {"tags": tags}})
            project_id = made.expect(201).json["project"]["id"]
            admin.put(f"{IDENTITY}/projects/{project_id}/users/{tenant.user_id}/roles/reader")
            admin.post(f"{IDENTITY}/users", {"user": account}).expect(201)
            flavor = {"id": f"f {one}", "name": name, "vcpus": two, "ram": 100 * three, "disk": at}
            flavor |= {"swap": one, "OS-FLV-EXT-DATA:ephemeral": two}
            flavor |= {"os-flavor-access:is_public": at != 1}
            admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
            image = {
                "name": name,
                "tags": tags,
                "min_ram": one,
                "min_disk": two,
                "os": f"v{at % 2}",
                "instance_uuid": f"s{at % 2}",
                "image_type": ("snapshot", "backup")[at // 2],
            }
            image |= {
                "disk_format": ("raw", "iso")[at % 2],
                "container_format": ("bare", "ova", "bare", None)[at],
            }
            image |= {"protected": at == 3, "visibility": ("shared", "private")[at == 0]}
            image_id = tenant.post(IMAGES, image).expect(201).json["id"]
            if at % 2 == 0:
                begin_upload(tenant, image_id, bytes(3 - at)).result().expect(204)
            if at == 1:
                tenant.put(f"{IMAGES}/{image_id}/file", b"", {"content-length": "0"}).expect(204)
                tenant.post(f"{IMAGES}/{image_id}/actions/deactivate").expect(204)
            key_pair = {"name": f"{name} key", "public_key": PUBLIC_KEY}
            tenant.post(f"{COMPUTE}/os-keypairs", {"keypair": key_pair}).expect(201)
            group = {"server_group": {"name": name, "policy": "affinity"}}
            (admin if at == 2 else tenant).post(f"{COMPUTE}/os-server-groups", group).expect(200)
            world.run_for(at % 2)
        yield fleet


def lists_of(fleet):
    admin, tenant = fleet.admin, fleet.tenant
    key_pairs = f"{COMPUTE}/os-keypairs?", "keypairs", lambda row: row["keypair"]["name"]
    return {
        "flavors": Listing(admin, f"{COMPUTE}/flavors/detail?is_public=None", "flavors"),
        "images": Listing(tenant, f"{IMAGES}?", "images"),
        "proxy": Listing(tenant.using("2.35"), f"{COMPUTE}/images/detail?", "images"),
        "key pairs": Listing(tenant, *key_pairs),
        "key pairs at 2.10": Listing(tenant.using("2.10"), *key_pairs),
        "groups": Listing(tenant, f"{COMPUTE}/os-server-groups?", "server_groups"),
        "all groups": Listing(admin, f"{COMPUTE}/os-server-groups?all_projects=1", "server_groups"),
        "projects": Listing(admin, f"{IDENTITY}/projects?", "projects"),
        "own projects": Listing(admin, f"{IDENTITY}/users/{tenant.user_id}/projects?", "projects"),
        "users": Listing(admin, f"{IDENTITY}/users?", "users"),
        "hypervisors": Listing(admin, f"{COMPUTE}/os-hypervisors?", "hypervisors"),
        "numbered": Listing(admin.using("2.33"), f"{COMPUTE}/os-hypervisors?", "hypervisors"),
        "networks": Listing(tenant, f"{NETWORK}/networks?", "networks"),
        "domains": Listing(admin, f"{IDENTITY}/domains?", "domains"),
    }


def taken_by(filters):
    return {field.encode_name for field in msgspec.structs.fields(filters)}


def test_no_sort_key_or_filter_is_left_out_here():
    assert FLAVOR_KEYS.keys() == flavors._SORT_KEYS.keys()
    for name, taken in {
        "flavors": taken_by(flavors._Filters),
        "proxy": taken_by(proxy._Filters),
        "projects": set(accounts._PROJECT_FILTERS),
        "users": set(accounts._ACCOUNT_FILTERS),
    }.items():
        tested = {query.split("=")[0] for query in FILTERS[name]}
        assert tested == taken - {"limit", "marker", "sort_key", "sort_dir"}


def test_each_row_is_a_marker(crowd):
    for name, listing in lists_of(crowd).items():
        if name != "domains":
            listing.check_markers()


@pytest.mark.parametrize("way", ["asc", "desc"])
def test_each_key_sorts_by_its_field(crowd, way):
    lists = lists_of(crowd)
    image_keys = {key: itemgetter(key) for key in glance._SORT_KEYS}
    for name, keys in (("flavors", FLAVOR_KEYS), ("images", image_keys)):
        for key, value_of in keys.items():
            listing = lists[name].narrowed(f"sort_key={key}&sort_dir={way}")
            listing.check_order(value_of, way == "desc")
            listing.check_markers()
    by_status = lists["images"].narrowed(f"sort=status:{way}")
    by_status.check_order(itemgetter("status", "created_at", "id"), way == "desc")


@pytest.mark.parametrize(("name", "query"), [(n, query) for n in FILTERS for query in FILTERS[n]])
def test_a_filter_keeps_the_rows_that_match(crowd, name, query):
    lists_of(crowd)[name].check_filter(query, FILTERS[name][query])


@pytest.mark.parametrize(
    "name",
    [*glance._TAKES_IN, "owner", "visibility", "protected", "min_ram", "min_disk", "os"],
)
def test_images_are_filtered_by_any_member(crowd, name):
    lists_of(crowd)["images"].check_equality(name, lambda row: row.get(name))


@pytest.mark.parametrize(
    "query",
    [
        *("visibility=open", "protected=maybe", "os_hidden=1", "member_status=any", "tags=a"),
        *("changes-since=2001-01-01", "min_ram_min=1", "sort=name&sort_key=id"),
    ],
)
def test_an_image_filter_that_could_only_find_nothing_is_refused(crowd, query):
    crowd.tenant.get(f"{IMAGES}?{query}").expect(400)


def links_in(value):
    """Keystone's, Nova's and Glance's, less those to an image's data."""
    if isinstance(value, list):
        for each in value:
            yield from links_in(each)
    for name, each in value.items() if isinstance(value, dict) else ():
        if name in ("self", "href", "schema", "first", "assignment") and isinstance(each, str):
            yield urlsplit(each).path.replace("/v2/", "/image/v2/", each.startswith("/v2/"))
        else:
            yield from links_in(each)


def test_everything_that_a_list_shows_can_be_fetched(crowd):
    lists, admin = lists_of(crowd), crowd.admin
    others = ("projects", "projects?is_domain=true", "users", "role_assignments", "roles")
    others += ("domains", "regions", "services", "endpoints")
    for client, url in (
        *((lists[name].client, lists[name].url) for name in ("flavors", "images", "proxy")),
        *((admin, f"{IDENTITY}/{path}") for path in others),
    ):
        links = set(links_in(client.get(url).expect(200).json))
        assert len(links) > 1, url
        for link in links:
            client.get(link).expect(200, 204)
    for listing in (lists["key pairs"], lists["groups"], lists["all groups"]):
        for marker in listing.markers():
            listing.client.get(f"{urlsplit(listing.url).path}/{marker}").expect(200)


def test_what_is_under_an_image_or_a_project_can_be_fetched(crowd):
    lists, tenant = lists_of(crowd), crowd.tenant
    for row in lists["proxy"].rows():
        url, old = f"{COMPUTE}/images/{row['id']}/metadata", tenant.using("2.38")
        assert old.get(url).expect(200).json == {"metadata": row["metadata"]}
        for key, value in row["metadata"].items():
            assert old.get(f"{url}/{key}").json == {"meta": {key: value}}
        old.get(f"{url}/absent").expect(404)
    for row in lists["images"].rows():
        members = tenant.get(f"{IMAGES}/{row['id']}/members")
        assert members.status == (200 if row["visibility"] == "shared" else 403)
        for link in links_in(members.json):
            tenant.get(link).expect(200)
    for row in lists["projects"].rows():
        crowd.admin.get(f"{IDENTITY}/projects/{row['parent_id']}").expect(200)
        for tag in "ab":
            reply = crowd.admin.get(f"{IDENTITY}/projects/{row['id']}/tags/{tag}")
            assert reply.status == (204 if tag in row["tags"] else 404)


def test_an_offset_is_taken_once_however_often_a_client_repeats_it(crowd):
    groups = lists_of(crowd)["all groups"]
    every = groups.markers()
    assert groups.narrowed("offset=1&limit=1").markers() == every[1:2]
    assert groups.narrowed(f"offset=1&limit=1&marker={every[1]}").markers() == every[2:3]
    (foreign,) = set(every) - set(lists_of(crowd)["groups"].markers())
    crowd.tenant.get(f"{COMPUTE}/os-server-groups?marker={foreign}").expect(400)


def test_groups_that_are_cut_short_unasked_link_to_the_rest(crowd, monkeypatch):
    groups = lists_of(crowd)["groups"]
    every = groups.markers()
    monkeypatch.setattr(server_groups, "MAX_PAGE_ROWS", 2)
    (link,) = crowd.tenant.get(groups.url).json["server_groups_links"]
    assert groups.narrowed(urlsplit(link["href"]).query).markers() == every[2:]


def test_a_flavors_own_link_names_it(crowd):
    row = next(row for row in lists_of(crowd)["flavors"].rows() if " " in row["id"])
    crowd.admin.launch(flavorRef=row["links"][0]["href"]).expect(202)


def test_a_deleted_flavor_keeps_its_place(fleet):
    listing = Listing(fleet.tenant, f"{COMPUTE}/flavors?sort_key=vcpus", "flavors")
    _, second, *rest = listing.markers()
    fleet.admin.delete(f"{COMPUTE}/flavors/{second}").expect(202)
    assert listing.narrowed(f"marker={second}").markers() == rest != []
    fleet.tenant.get(f"{listing.url}&marker=never").expect(400)


def test_a_community_image_is_listed_unasked_only_for_its_owner(fleet):
    owner = fleet.new_tenant("owner")
    image = {"visibility": "community", "owner": owner.project_id}
    image_id = fleet.admin.post(IMAGES, image).expect(201).json["id"]
    for client in (owner, fleet.tenant, fleet.admin):
        for url in (IMAGES, f"{COMPUTE}/images"):
            listed = Listing(client.using("2.35"), url, "images").markers()
            assert (image_id in listed) == (client is owner)
        assert Listing(client, f"{IMAGES}?visibility=community", "images").markers() == [image_id]


def test_a_projects_tags_change_one_by_one_and_stay_searchable(fleet):
    admin, url = fleet.admin, f"{IDENTITY}/projects/{fleet.tenant.project_id}/tags"
    for tag in "aba":
        admin.put(f"{url}/{tag}").expect(201)
    admin.delete(f"{url}/a").expect(204)
    admin.delete(f"{url}/a").expect(404)
    for refused in (admin.put(f"{url}/c,d"), admin.put(url, {"tags": ["c/d"]})):
        refused.expect(400)
    admin.put(f"{url}/{'x' * 256}").expect(400)
    assert admin.get(url).json["tags"] == ["b"]
    admin.delete(url).expect(204)
    assert admin.get(url).json["tags"] == []


def test_the_domain_does_not_pass_for_a_project_that_has_its_name(fleet):
    fleet.new_tenant("default")
    fleet.admin.get(f"{IDENTITY}/projects/default").expect(404)


def test_an_admin_finds_the_security_group_of_any_project(fleet):
    (group,) = fleet.tenant.get(f"{NETWORK}/security-groups?name=default").json["security_groups"]
    rules, stranger = group["security_group_rules"], fleet.new_tenant("stranger")
    for query in (f"id={group['id']}", f"project_id={group['project_id']}"):
        url = f"{NETWORK}/security-groups?{query}"
        assert fleet.admin.get(url).json["security_groups"] == [group]
        assert stranger.get(url).json["security_groups"] == []
    url = f"{NETWORK}/security-group-rules?security_group_id={group['id']}"
    assert fleet.admin.get(url).json["security_group_rules"] == rules


def test_an_action_that_no_request_began_can_be_fetched_and_is_a_marker(fleet):
    tenant, server_id = fleet.tenant, fleet.tenant.boot(site="site-001")
    hosts = HostAdmin(fleet.operator.program)
    for _ in range(2):
        name = fleet.admin.show(server_id).server["OS-EXT-SRV-ATTR:host"]
        host = fleet.operator.run(hosts.find(None, name)).host
        assert fleet.operator.run(hosts.drain(None, host)).moving == (server_id,)
        tenant.wait_for(server_id, "ACTIVE")
        fleet.admin.put(f"{COMPUTE}/os-services/{name}", {"status": "enabled"}).expect(200)
    url = f"{COMPUTE}/servers/{server_id}/os-instance-actions"
    listing = Listing(tenant, f"{url}?", "instanceActions", itemgetter("request_id"))
    listing.check_markers()
    for row in listing.rows():
        assert tenant.get(f"{url}/{row['request_id']}").json["instanceAction"] == row | {
            "events": []
        }
