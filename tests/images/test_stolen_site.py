"""A site's keys read only the images that it has a reason to hold, and it keeps those."""

import base64
from contextlib import suppress

import pytest

from simulation.fleet import PASSWORD
from simulation.fleet.images import IMAGES, begin_upload, staging_url
from simulation.fleet.sets import template
from skerry.directory import claims
from skerry.identity import image_passes
from skerry.images import closing, readers, settling, transfer, vouchers
from skerry.images.protocol import READ_OWN, Range
from skerry.mapper import replace
from skerry.models.directory import Image
from skerry.models.images import ImageVoucher
from skerry.runtime.errors import Forbidden, SkerryError
from tests.compute.sets.owner import OwnedSet
from tests.images.owner import download, holders, holding_sites, new_image, settled, uploaded
from tests.images.test_ended_transfers import revoke_the_token

DATA = b"a secret"


class Stranger:
    """The site that has no copy of a tenant's new image."""

    def __init__(self, fleet, owner=None):
        self.fleet, self.image_id = fleet, uploaded(owner or fleet.tenant, DATA)
        self.site = settled(fleet, self.image_id)
        fleet.world.run_for(3)

    @property
    def homes(self):
        return self.fleet.leader(self.site).program.homes

    def reads(self, token=""):
        """Whether any node gives it the data."""
        homes, got = self.homes, set()
        file = homes.local.get(Image, self.image_id).file

        async def read(names):
            for name in names:
                with suppress(Forbidden):
                    got.add(await homes.rpc.call(name, READ_OWN, Range(file, 0, 1, token), 10))
            with suppress(SkerryError):
                got.update([part async for part in transfer.read(homes.rpc, file, 0, token)])

        names = [node.name for node in holders(self.fleet, self.image_id)]
        self.fleet.leader(self.site).run(read(names))
        return DATA in got

    def set_visibility(self, visibility):
        patch = [{"op": "replace", "path": "/visibility", "value": visibility}]
        kind = {"content-type": "application/openstack-images-v2.1-json-patch"}
        self.fleet.admin.request("PATCH", f"{IMAGES}/{self.image_id}", patch, kind).expect(200)
        self.fleet.world.run_for(3)

    def restart_keepers(self):
        """They forget the tokens that they were shown."""
        for node in holders(self.fleet, self.image_id):
            node.kill()
            node.start()
        self.fleet.world.run_for(20)


@pytest.fixture
def stranger(fleet):
    return Stranger(fleet)


def lose_the_region(fleet):
    for node in (nodes := fleet.nodes(fleet.regions[0])):
        node.kill()
    fleet.world.run_for(5)
    return nodes


def test_a_site_reads_no_image_of_a_project_that_never_used_it(fleet, stranger):
    assert not stranger.reads()
    fleet.cut(fleet.regions[0])
    assert not stranger.reads()


def test_an_upload_goes_only_to_the_site_that_is_asked_to_copy_it(fleet, monkeypatch):
    monkeypatch.setattr(
        settling, "store_image", lambda *_: None
    )  # As if its end had yet to be heard.
    begin_upload(fleet.tenant, image_id := new_image(fleet.tenant), DATA)
    fleet.world.run_until(lambda: len(holding_sites(fleet, image_id)) == 2)
    (site,) = set(fleet.sites) - holding_sites(fleet, image_id)
    thief = fleet.leader(site)
    for node in holders(fleet, image_id):
        (file,) = node.program.shelf.files.values()
        with pytest.raises(Forbidden):
            thief.run(thief.program.homes.rpc.call(node.name, READ_OWN, Range(file, 0), 10))


def test_another_projects_use_of_the_site_opens_nothing(fleet, stranger):
    other = fleet.new_tenant("other", instances=5, cores=5, ram=1 << 16)
    other.boot(site=stranger.site, imageRef=uploaded(other))
    OwnedSet(other, sites=[stranger.site]).whole()
    assert not stranger.reads(other.token)


@pytest.mark.parametrize("forged", [("project_id",), ("project_id", "user_id")])
def test_a_token_that_the_site_signs_for_the_project_opens_nothing(fleet, stranger, forged):
    node = fleet.leader(stranger.site)
    seen = claims.parse(fleet.new_tenant("other").token).claims
    made = replace(seen, signer=node.name, **{key: getattr(fleet.tenant, key) for key in forged})
    assert not stranger.reads(node.program.tokens.sign(made))


def test_a_site_can_admit_neither_itself_nor_another(fleet, stranger):
    other = next(site for site in fleet.sites if site != stranger.site)
    for site, token in (stranger.site, ""), (other, fleet.tenant.token):
        asking = readers.admit(stranger.homes, readers.Admission(stranger.image_id, site, token))
        with pytest.raises(Forbidden):
            fleet.leader(stranger.site).run(asking)


def test_an_admins_token_opens_an_image_only_while_it_is_good(fleet, stranger):
    ended = fleet.anonymous.login("admin", PASSWORD, "admin").token
    fleet.admin.delete("/identity/v3/auth/tokens", {"x-subject-token": ended}).expect(204)
    fleet.world.run_for(5)
    assert not stranger.reads(ended)
    assert download(fleet.admin.at(stranger.site), stranger.image_id).expect(200).body == DATA


def test_an_operator_admits_a_site_whose_hosts_are_to_keep_the_image(fleet, stranger):
    admission = readers.Admission(stranger.image_id, stranger.site)
    fleet.operator.run(readers.admit(fleet.operator.program, admission))
    assert stranger.reads()


def launch(fleet, stranger):
    fleet.tenant.boot(site=stranger.site, imageRef=stranger.image_id)


def rebuild(fleet, stranger):
    server_id = fleet.tenant.boot(site=stranger.site)
    fleet.tenant.act(server_id, "rebuild", {"imageRef": stranger.image_id}).expect(202)
    fleet.tenant.wait_for(server_id, "ACTIVE")


def run_a_set(fleet, stranger):
    owned = OwnedSet(
        fleet.tenant, sites=[stranger.site], server=template(imageRef=stranger.image_id)
    ).whole()
    fleet.tenant.delete(owned.url).expect(202, 204)


def launch_while_it_is_staged(fleet, stranger):
    fleet.tenant.put(url := staging_url(stranger.image_id, stranger.site)).expect(202)
    fleet.world.run_until(lambda: len(holders(fleet, stranger.image_id)) == 9)
    launch(fleet, stranger)
    fleet.tenant.delete(url).expect(204)


@pytest.mark.parametrize("use", [launch, rebuild, run_a_set, launch_while_it_is_staged])
def test_a_site_that_built_a_server_reads_its_image_for_good_with_no_token(fleet, stranger, use):
    unused = uploaded(fleet.tenant, DATA)
    use(fleet, stranger)
    stranger.set_visibility("private")
    revoke_the_token(fleet)
    fleet.world.run_for(vouchers.KEPT_FOR_S + 20)
    assert stranger.homes.local.query(ImageVoucher).all() == []
    stranger.restart_keepers()
    assert stranger.reads()
    stranger.image_id = unused
    assert not stranger.reads()


def test_keepers_see_no_token_while_the_region_answers(fleet, stranger, monkeypatch):
    shown, require = set(), readers.Gate.require

    def noting(self, site, name, token):
        shown.add(token)
        return require(self, site, name, token)

    monkeypatch.setattr(readers.Gate, "require", noting)
    launch(fleet, stranger)
    assert download(fleet.tenant.at(stranger.site), uploaded(fleet.tenant, DATA)).body == DATA
    assert shown == {""}


def test_a_first_download_needs_no_region(fleet, stranger):
    lose_the_region(fleet)
    assert download(fleet.tenant.at(stranger.site), stranger.image_id).expect(200).body == DATA


@pytest.mark.parametrize("leader_dies", [False, True])
def test_a_first_launch_needs_no_region_and_outlasts_its_token(fleet, stranger, leader_dies):
    fleet.tenant.boot(site=stranger.site)  # For quota rights.
    nodes = lose_the_region(fleet)
    server_id = fleet.tenant.launch(site=stranger.site, imageRef=stranger.image_id).expect(202).id
    if leader_dies:
        fleet.leader(stranger.site).kill()
    fleet.tenant.wait_for(server_id, "ACTIVE", 60)
    fleet.cut(stranger.site)
    for node in nodes:
        node.start()
    fleet.world.run_for(30)
    revoke_the_token(fleet)
    fleet.world.run_for(vouchers.KEPT_FOR_S + 20)
    fleet.heal()
    fleet.world.run_for(vouchers.KEPT_FOR_S + 60)
    assert stranger.homes.local.query(ImageVoucher).all() == []
    stranger.restart_keepers()
    assert stranger.reads()


def test_a_launchs_token_is_stored_only_sealed(fleet, stranger):
    launch(fleet, stranger)
    (voucher,) = stranger.homes.local.query(ImageVoucher).all()
    assert fleet.tenant.token not in repr(voucher)
    assert fleet.leader(stranger.site).program.tokens.unseal(voucher.sealed_token)


def refuse_at(monkeypatch, refuses):
    """Those sites give a block only for a token. Returns each token that a site is shown."""
    shown, require = set(), readers.Gate.require

    async def demanding(self, site, name, token):
        if token:
            shown.add((self._homes.site, token))
        elif refuses(self._homes.site) and site != self._homes.site:
            raise Forbidden("Show a token.")
        await require(self, site, name, token)

    monkeypatch.setattr(readers.Gate, "require", demanding)
    return shown


@pytest.mark.parametrize("keeper", [0, 1])
@pytest.mark.parametrize("is_public", [False, True])
def test_a_stolen_keeper_gets_no_token_by_refusing(fleet, stranger, monkeypatch, keeper, is_public):
    stolen = sorted(holding_sites(fleet, stranger.image_id))[keeper]
    shown = refuse_at(monkeypatch, stolen.__eq__)
    if is_public:
        stranger.set_visibility("public")
        lose_the_region(fleet)
    assert download(fleet.admin.at(stranger.site), stranger.image_id).expect(200).body == DATA
    assert shown == set()


def test_the_only_keeper_in_reach_takes_a_pass_if_it_has_not_heard(fleet, stranger, monkeypatch):
    behind, lost = sorted(holding_sites(fleet, stranger.image_id))
    shown = refuse_at(monkeypatch, behind.__eq__)
    for node in fleet.nodes(lost):
        node.pause()
    assert download(fleet.tenant.at(stranger.site), stranger.image_id).expect(200).body == DATA
    assert shown == {(behind, image_passes.pass_in(fleet.tenant.token))}


def test_what_a_keeper_is_shown_opens_only_its_users_images(fleet, stranger, monkeypatch):
    foreign = Stranger(fleet, fleet.new_tenant("other"))
    shown = refuse_at(monkeypatch, lambda _: True)
    nodes = lose_the_region(fleet)
    assert download(fleet.tenant.at(stranger.site), stranger.image_id).expect(200).body == DATA
    (seen,) = {token for _, token in shown}
    fleet.anonymous.get(IMAGES, {"x-auth-token": seen}).expect(401)
    own = claims.parse(fleet.tenant.token).claims
    assert own.proof.signature not in base64.b64decode(seen.removeprefix(image_passes.PREFIX))
    made = replace(own, signer=(thief := fleet.leader(stranger.site)).name)
    made = replace(made, proof=replace(own.proof, signature=own.image_pass))
    fleet.anonymous.get(IMAGES, {"x-auth-token": thief.program.tokens.sign(made)}).expect(401)

    for node in nodes:
        node.start()
    fleet.world.run_for(20)
    assert not foreign.reads(seen)
    assert not foreign.reads(image_passes.pass_in(fleet.admin.token))


def test_a_pass_that_a_site_makes_up_opens_nothing(fleet, stranger):
    seen = claims.parse(fleet.new_tenant("other").token).claims
    made = fleet.leader(stranger.site).program.tokens.sign(
        replace(seen, user_id=fleet.tenant.user_id)
    )
    assert not stranger.reads(image_passes.pass_in(made))
    assert not stranger.reads(image_passes.PREFIX + "not base64")


@pytest.mark.parametrize("way", ["exchange", "credential"])
def test_each_way_to_log_in_gives_a_pass_that_ends_with_its_secret(fleet, way):
    tenant, local = fleet.tenant, fleet.leader("site-001").program.homes.local
    user = f"/identity/v3/users/{tenant.user_id}"
    auth = {"identity": {"methods": ["token"], "token": {"id": tenant.token}}}
    auth["scope"] = {"project": {"id": tenant.project_id}}
    if way == "credential":
        kind = "application_credential"
        made = tenant.post(f"{user}/{kind}s", {kind: {"name": "job"}}).expect(201).json[kind]
        secret = {"id": made["id"], "secret": made["secret"]}
        auth = {"identity": {"methods": [kind], kind: secret}}
    login = fleet.anonymous.post("/identity/v3/auth/tokens", {"auth": auth}).expect(201)
    shown = image_passes.pass_in(login.headers["x-subject-token"])
    fleet.world.run_for(3)
    assert image_passes.opens(local, shown, tenant.project_id)
    assert not image_passes.opens(local, shown, fleet.admin.project_id)
    if way == "credential":
        tenant.delete(f"{user}/{kind}s/{made['id']}").expect(204)
    else:
        fleet.admin.request("PATCH", user, {"user": {"password": "another one"}}).expect(200)
    fleet.world.run_for(3)
    assert not image_passes.opens(local, shown, tenant.project_id)


def await_closing(fleet):
    fleet.world.run_for(3 * closing.LOOK_EVERY_S)


def as_if_public(stranger):
    stranger.set_visibility("public")


def as_if_older_than_0_8_0(stranger):
    region = stranger.fleet.leader(stranger.fleet.regions[0])
    homes = region.program.homes

    def open_it(tx):
        image = replace(tx.get(Image, stranger.image_id), readers=None)
        settling.store_image(homes, tx, image.id, image)

    async def write():
        await homes.write_now(open_it)

    region.run(write())
    stranger.fleet.world.run_for(3)


@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize("open_it", [as_if_public, as_if_older_than_0_8_0])
def test_an_open_image_is_closed_to_the_sites_that_have_no_server_of_it(
    fleet, stranger, open_it, is_used
):
    open_it(stranger)
    assert stranger.reads()
    if is_used:
        launch(fleet, stranger)
    stranger.set_visibility("private")
    await_closing(fleet)
    assert stranger.reads() == is_used


@pytest.mark.parametrize("is_used", [False, True])
def test_a_silent_site_stays_a_reader_until_it_answers(fleet, stranger, is_used):
    stranger.set_visibility("public")
    if is_used:
        launch(fleet, stranger)
    fleet.cut(stranger.site)
    near = next(site for site in fleet.sites if site != stranger.site)
    fleet.admin = fleet.admin.at(near)
    stranger.set_visibility("private")
    await_closing(fleet)
    image = fleet.leader(near).program.homes.local.get(Image, stranger.image_id)
    assert image.unasked == (stranger.homes.topology.group(stranger.site).number,)
    fleet.heal()
    await_closing(fleet)
    assert stranger.reads() == is_used
