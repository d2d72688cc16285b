"""A backup caught a task, and the quota or the room that it needs has since gone to others."""

import pytest

from simulation.fleet.client import IMAGE_ID
from skerry.compute.claims import claims_of
from skerry.compute.steps.move import ARRIVING
from skerry.mapper import replace
from skerry.models.servers import Server
from tests.compute.sites import HOST_1, HOST_2, HOST_3, HOST_4, cores_used
from tests.compute.test_restore import back_up, restore

LIMIT = 8
GROW, SHRINK = ("resize", {"flavorRef": "c8"}), ("resize", {"flavorRef": "c1"})
MIGRATE, CONFIRM, REVERT = ("migrate", None), ("confirmResize", None), ("revertResize", None)
HARD_REBOOT = ("reboot", {"type": "HARD"})


class Story:
    """One server of 4 cores, which can leave its host for only one other."""

    def __init__(self, site, source, target):
        self.site, self.source, self.target = site, source, target
        self.tenant = site.fleet.new_tenant("revenant", cores=LIMIT)
        self.elsewhere = []
        site.misbehave(boot_ms=2000, change_ms=2000)
        self.open_only(source)
        self.id = self.tenant.launch(4, site.name).expect(202).id

    @property
    def server(self):
        return self.site.store.get(Server, self.id)

    def open_only(self, *hosts):
        for host in (HOST_1, HOST_2, HOST_3, HOST_4):
            self.site.change(host, disabled=host not in hosts)

    def settle(self):
        self.site.world.run_until(lambda: self.server.task is None)

    def play(self, steps):
        for step in steps:
            if callable(step):
                step(self)
            else:
                self.settle()
                self.site.admin.act(self.id, *step).expect(200, 202, 204)

    def back_up(self):
        self.open_only(HOST_1, HOST_2, HOST_3, HOST_4)
        return back_up(self.site)

    def delete(self):
        self.tenant.destroy(self.id).expect(204)
        self.tenant.wait_for(self.id, "DELETED")

    def spend_elsewhere(self, cores):
        self.site.world.run_for(5)
        self.elsewhere.append(self.tenant.at("site-002").boot(cores, "site-002"))

    def cores_here(self):
        return sum(guest.shape.vcpus for guest in self.site.guests_of(self.id).values())

    def most_cores_here(self, seconds=30):
        most = self.cores_here()
        for _ in range(seconds * 4):
            self.site.world.run_for(0.25)
            most = max(most, self.cores_here())
        return most


def open_target(story):
    story.settle()
    story.open_only(story.target)


def crowd_source(story):
    """So that the server cannot grow where it is."""
    story.settle()
    story.site.admin.boot(4, f"{story.site.name}:{story.source}")
    story.site.admin.boot(8, f"{story.site.name}:{story.source}")
    open_target(story)


def fence_source(story):
    open_target(story)
    story.site.change(story.source, fenced=True)


def stop_agent(story):
    """A confirmation takes no time, so only this lets a backup catch one."""
    story.settle()
    story.site.agent.kill()


def until_arriving(story):
    story.site.world.run_until(lambda: story.server.task == ARRIVING.task)


def until_erasing(story):
    story.site.misbehave(boot_ms=2000, change_ms=2000, remove_ms=2000)
    story.site.world.run_until(
        lambda: any(c.is_removal for c in claims_of(story.site.store, story.server))
    )


TASKS = {
    "build": [],
    "stop": [("os-stop", None)],
    "start": [("os-stop", None), ("os-start", None)],
    "reboot": [("reboot", {"type": "SOFT"})],
    "hard reboot": [HARD_REBOOT],
    "rebuild": [("rebuild", {"imageRef": IMAGE_ID})],
    "evacuate": [fence_source, ("evacuate", {})],
    "resize in place": [GROW],
    "resize in place, unconfirmed": [GROW, Story.settle],
    "resize in place, reverting": [GROW, REVERT],
    "resize, leaving": [crowd_source, GROW],
    "resize, arriving": [crowd_source, GROW, until_arriving],
    "resize, unconfirmed": [crowd_source, GROW, Story.settle],
    "resize, confirming": [crowd_source, GROW, stop_agent, CONFIRM],
    "resize, reverting": [crowd_source, GROW, stop_agent, REVERT],
    "resize, restarting": [crowd_source, GROW, REVERT, until_arriving],
    "migrate, leaving": [open_target, MIGRATE],
    "migrate, arriving": [open_target, MIGRATE, until_arriving],
    "migrate, confirming": [open_target, MIGRATE, stop_agent, CONFIRM],
    "migrate, reverting": [open_target, MIGRATE, stop_agent, REVERT],
    "migrate, restarting": [open_target, MIGRATE, REVERT, until_arriving],
    "migrate, erasing its source": [open_target, MIGRATE, CONFIRM, until_erasing],
    "migrate, erasing its target": [open_target, MIGRATE, REVERT, until_erasing],
}


@pytest.fixture(params=[(HOST_1, HOST_4), (HOST_4, HOST_1)], ids=["source first", "target first"])
def story(request, make_site):
    return Story(make_site(sites=2, hosts=4), *request.param)


def back_up_during(story, task):
    story.play(TASKS[task])
    caught = story.server
    backup = story.back_up()
    assert story.server == caught and (caught.task or caught.move)
    if stop_agent in TASKS[task]:
        story.site.agent.start()
    return backup


def back_up_and_delete(story, task):
    backup = back_up_during(story, task)
    story.delete()
    story.spend_elsewhere(LIMIT)
    return backup


@pytest.mark.parametrize("task", TASKS)
def test_a_server_that_was_deleted_since_stays_gone(story, task):
    restore(story.site, back_up_and_delete(story, task))
    assert story.most_cores_here(5) == 0
    story.tenant.show(story.id).expect(404)
    assert (cores_used(story.tenant), story.site.hypervisor.overcommit_attempts) == (LIMIT, [])


@pytest.mark.parametrize("task", TASKS)
@pytest.mark.usefixtures("no_archives")
def test_a_server_that_was_deleted_since_gets_no_guest(story, task):
    restore(story.site, back_up_and_delete(story, task))
    for _ in range(60):
        story.tenant.act(story.id, *HARD_REBOOT).expect(409, 503)
        story.site.world.run_for(0.5)
        assert story.cores_here() == 0
    assert (story.server.status, story.server.task) == ("ERROR", None)
    story.delete()
    story.site.world.run_for(10)
    assert cores_used(story.tenant) == LIMIT
    assert story.site.hypervisor.overcommit_attempts == []


@pytest.mark.parametrize("task", TASKS)
@pytest.mark.usefixtures("no_archives")
def test_a_server_that_was_deleted_since_gets_none_of_the_room_that_was_sold(story, task):
    site, backup = story.site, back_up_during(story, task)
    story.delete()
    site.change(story.source, fenced=False)
    site.world.run_for(10)
    buyer = site.fleet.new_tenant("buyer", cores=100)
    while buyer.launch(4, site.name).expect(202, 409).status == 202:
        pass
    site.world.run_for(5)

    restore(site, backup)
    site.world.run_for(20)
    story.tenant.act(story.id, *HARD_REBOOT).expect(409)
    assert story.most_cores_here(5) == 0
    assert site.hypervisor.overcommit_attempts == []


@pytest.mark.parametrize("task", TASKS)
def test_a_task_that_has_ended_since_leaves_its_guest_running_and_counted(story, task):
    site, backup = story.site, back_up_during(story, task)
    story.settle()
    if story.server.move:
        story.play([CONFIRM, Story.settle])
    site.world.run_for(5)
    ended, guests = story.server, site.guests_of(story.id)

    restore(site, backup)
    site.world.run_for(20)
    if story.server.move:
        story.play([CONFIRM, Story.settle])
    assert site.guests_of(story.id) == guests
    shown = story.server
    assert (shown.status, shown.host, shown.flavor) == (ended.status, ended.host, ended.flavor)
    assert cores_used(story.tenant) == ended.flavor.vcpus


@pytest.mark.parametrize("task", ["build", "evacuate", "migrate, arriving", "migrate, reverting"])
@pytest.mark.usefixtures("no_archives")
def test_fencing_a_host_that_was_never_heard_boots_the_server_on_no_other(story, task):
    site, backup = story.site, back_up_and_delete(story, task)
    hosts = site.hypervisor.hosts
    silent = story.source if task == "build" else story.target
    site.agent.kill()
    site.hypervisor.hosts = [host for host in hosts if host.name != silent]
    restore(site, backup)
    site.agent.start()
    site.world.run_for(10)
    site.change(silent, fenced=True)
    assert story.most_cores_here() == 0
    assert story.server.task is None
    site.admin.act(story.id, "evacuate", {}).expect(409)


@pytest.mark.parametrize("before", [Story.settle, crowd_source])
def test_a_resize_that_has_failed_since_does_not_grow_its_guest(story, before):
    site = story.site
    before(story)
    site.agent.kill()
    story.play([GROW])
    backup = story.back_up()
    site.change(story.source, fenced=True)
    site.change(story.source, fenced=False)
    site.agent.start()
    story.spend_elsewhere(4)

    restore(site, backup)
    assert story.most_cores_here() == 4
    assert (story.server.status, story.server.flavor.vcpus) == ("ACTIVE", 4)
    assert cores_used(story.tenant) == LIMIT
    site.assert_books_balance()


@pytest.mark.usefixtures("no_archives")
def test_a_shrink_that_was_confirmed_since_is_reverted_only_within_the_limit(story):
    story.play([SHRINK, Story.settle])
    backup = story.back_up()
    story.play([CONFIRM])
    story.spend_elsewhere(4), story.spend_elsewhere(2)

    restore(story.site, backup)
    story.site.world.run_for(30)
    story.tenant.act(story.id, *REVERT).expect(409)
    story.tenant.destroy(story.elsewhere[1]).expect(204)
    story.site.world.run_for(30)
    story.play([REVERT, Story.settle])
    assert story.cores_here() == 4


@pytest.mark.parametrize("task", [task for task in TASKS if task.startswith(("resize", "migrate"))])
@pytest.mark.parametrize("has_records", [True, False])
def test_a_guest_that_has_shrunk_since_cannot_be_rebooted_to_its_former_size(
    story, task, has_records
):
    backup = back_up_during(story, task)
    story.settle()
    story.play([CONFIRM] if story.server.move else [])
    story.play([SHRINK, CONFIRM])
    story.spend_elsewhere(4), story.spend_elsewhere(2)

    if not has_records:
        story.site.lose_archive()
    restore(story.site, backup)
    for _ in range(40):
        # With its record, the server has the smaller flavor again, and reboots in that.
        story.tenant.act(story.id, *HARD_REBOOT).expect(409, 503, *[202] * has_records)
        story.site.world.run_for(0.5)
        assert story.cores_here() == 1


@pytest.mark.parametrize("task", ["migrate, confirming", "migrate, reverting"])
def test_a_last_copy_that_a_move_was_removing_is_either_removed_or_shown(story, task):
    site, backup = story.site, back_up_during(story, task)
    site.agent.kill()
    gone = story.target if task == "migrate, confirming" else story.source
    copies = site.guests_of(story.id)
    site.hypervisor._place(gone, replace(copies.pop(gone), power="absent"))

    restore(site, backup)
    site.agent.start()
    site.world.run_for(20)
    ((host, _),) = copies.items()
    found, shown = site.guests_of(story.id), story.server
    assert (list(found), shown.status) in [([], "ERROR"), ([host], "ACTIVE"), ([host], "SHUTOFF")]
    assert cores_used(story.tenant) == 4
    assert all(site.host(name).used == site.hypervisor.used(name) for name in copies)


@pytest.mark.parametrize("ending", ["reboot", "delete"])
@pytest.mark.usefixtures("no_archives")
def test_a_guest_that_has_grown_since_is_charged_until_it_is_smaller(story, ending):
    site, far = story.site, story.tenant.at("site-002")
    story.settle()
    backup = story.back_up()
    story.play([GROW, CONFIRM])

    restore(site, backup)
    site.world.run_for(30)
    far.launch(1, "site-002").expect(403)
    assert (cores_used(story.tenant), site.findings()) == (LIMIT, [])
    if ending == "reboot":
        story.play([HARD_REBOOT, Story.settle])
    else:
        story.delete()
    story.spend_elsewhere(LIMIT - story.cores_here())
    far.launch(1, "site-002").expect(403)
