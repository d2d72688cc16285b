"""One site's guests, while its hosts lose power and disks, and old backups are restored.

Tenant and operator take turns, so the story is slow enough for a backup to outlive many moves. A
second site spends whatever quota the first lets go of.
"""

import logging
from collections import Counter
from collections.abc import Coroutine
from contextlib import ExitStack
from typing import Any, TypeVar
from unittest.mock import patch

from simulation.checks import Violation
from simulation.checks.disks import Disks
from simulation.checks.silence import check_marks_at
from simulation.fleet import Fleet, Layout
from simulation.fleet.client import IMAGE_ID, flavor_id
from simulation.fleet.desk import Desk
from simulation.scenarios.disks import REAL_IMAGE
from simulation.world import World
from skerry.agent import archive
from skerry.agent.fake import Faults
from skerry.compute import claims
from skerry.compute.orders import HostChange, SettingsChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import replace
from skerry.models.archives import ArchiveHold
from skerry.models.hosts import Claim, Host, Hypervisor
from skerry.models.operations import DEPART, RECEIVE
from skerry.models.servers import Server
from skerry.models.size import Size
from skerry.operator.repair import backups
from skerry.runtime.errors import NotFound, SkerryError
from skerry.store.operations import download_backup

T = TypeVar("T")

log = logging.getLogger(__name__)

TURNS = 50
# In this share of runs hosts keep no archive, so a restored site has only the guests to go by.
WITHOUT_ARCHIVES = 0.4
LIMIT = Size(instances=7, cores=12, ram_mb=11 * 1024)
SITE, OTHER_SITE = "site-001", "site-002"
# The longest lets a silent host be marked down, and the leader do its chores.
PAUSES_S = (0.05, 0.3, 1.5, 4, 4, 4, 25)
SETTLING_S = 30.0
PACE = Faults(boot_ms=1000, change_ms=1000, remove_ms=500)
BOOKS = ("host_books", "quota_books", "leaked_claim", "leaked_address", "missing_claim")
VERBS = {
    "ACTIVE": (
        "migrate",
        "migrate",
        "os-migrateLive",
        "os-migrateLive",
        "resize",
        "resize",
        "os-stop",
        "soft",
        "hard",
        "rebuild",
    ),
    "SHUTOFF": ("os-start", "os-start", "migrate", "resize", "hard"),
    "VERIFY_RESIZE": ("confirmResize", "revertResize"),
    "ERROR": ("hard", "hard", "rebuild", "os-resetState", "os-stop"),
}
MOVES_AROUND_A_BACKUP = (
    ("backup", "migrate", "confirmResize"),
    ("backup", "migrate", "confirmResize", "migrate"),
    ("migrate", "backup", "confirmResize", "migrate"),
    ("migrate", "backup", "lose host", "evacuate"),
)


class GuestsScenario:
    def __init__(self, world: World) -> None:
        self._world, self._chance = world, world.random_for("scenario")
        self._fleet = fleet = Fleet(world, Layout(sites=2, hosts=3, host_vcpus=8))
        self._hypervisor = fleet.hypervisors[SITE]
        self._is_real, self._image_id = self._chance.random() < 0.3, IMAGE_ID
        if self._is_real:
            machine = Hypervisor(True, True, address="fake:1", filter_trouble=None)
            real = {"real_guests": True, "hypervisor": machine}
            self._hypervisor.hosts = [replace(spec, **real) for spec in self._hypervisor.hosts]
        self._specs = list(self._hypervisor.hosts)
        self._disks = Disks(list(fleet.hypervisors.values()), LIMIT)
        self._servers: list[str] = []
        self._elsewhere: list[str] = []
        self._backup: bytes | None = None
        self._wiped_unknown_to_backup: set[str] = set()
        # A restore has undone the operator's acceptance of these hosts' wiped disks.
        self._wiped_unknown_to_site: set[str] = set()

    def run(self) -> Counter[str]:
        with Desk.opened(self._fleet, lambda *_: None) as desk:
            self._begin()
            self._crew = desk.crew(log.info)
            tally = self._play()
            self._end()
            return tally

    def _begin(self) -> None:
        fleet = self._fleet.start()
        self._hosts = HostAdmin(fleet.operator.program)
        self._tenant = fleet.new_tenant(
            "owner", instances=LIMIT.instances, cores=LIMIT.cores, ram=LIMIT.ram_mb
        )
        self._configure(network="192.0.2.0/29", confirm_resize_after_s=self._chance.choice((0, 15)))
        self._hypervisor.faults = PACE
        if self._is_real:
            made = fleet.admin.post("/image/v2/images", REAL_IMAGE).expect(201)
            self._image_id = made.json["id"]
        self._fields = {"networks": "auto", "imageRef": self._image_id}
        self._servers += (self._tenant.boot(2, SITE, **self._fields) for _ in range(2))
        for server_id in self._servers:
            self._disks.seen_built(server_id)

    def _play(self) -> Counter[str]:
        weights = {
            self._act: 24,
            self._launch: 2,
            self._spend_elsewhere: 3,
            self._delete: 1,
            self._back_up: 4,
            self._restore: 4,
            self._restore_without_the_live_host: 2,
            self._switch_power: 5,
            self._fence: 3,
            self._lose_host_in_a_step: 3,
            self._empty_host: 2,
            self._remove_host: 1,
            self._upset_hypervisor: 2,
            self._wipe: 1,
        }
        tally: Counter[str] = Counter()
        for turn in self._chance.choices(list(weights), list(weights.values()), k=TURNS):
            try:
                outcome = turn()
            except SkerryError as error:
                log.info("TURN %s is refused: %s", turn.__name__, error)
            else:
                if outcome:
                    log.info("TURN %s: %s", turn.__name__, outcome)
                    tally[f"turns: {turn.__name__[1:]}"] += 1
            self._wait(self._chance.choice(PAUSES_S))
        return tally

    def _wait(self, seconds: float) -> None:
        self._world.run_for(seconds)
        self._disks.check()
        check_marks_at(self._fleet, SITE)
        if seconds >= max(PAUSES_S):
            self._disks.check_at_rest()
        self._wiped_unknown_to_site -= self._believed_hosts()

    def _believed_hosts(self) -> set[str]:
        """The site has taken their disks as they are, and has no cause to refuse them later."""
        if (leader := self._fleet.current_leader(SITE)) is None:
            return set()
        store = leader.program.homes.local
        return {h.name for h in store.query(Host) if h.up and not claims.is_unheard(store, h.name)}

    def _end(self) -> None:
        self._hypervisor.faults = Faults()
        for host in sorted(self._disks.off):
            self._switch(host)
        # A restored site takes no change while it awaits a host's archive.
        self._world.run_until(self._takes_changes, SETTLING_S)
        self._configure(confirm_resize_after_s=0)
        self._wait(SETTLING_S)
        for host in self._run(self._hosts.at_site(None, SITE)):
            if host.refusal == "incomplete_disk" and host.name in self._wiped_unknown_to_site:
                self._run(self._hosts.accept_disk(None, host))
            self._run(self._hosts.change(None, host, HostChange(fenced=False)))
        self._wait(SETTLING_S)
        findings = self._run(self._hosts.cross_check(None, SITE))
        if wrong := [finding for finding in findings if finding.kind in BOOKS]:
            raise Violation("the books balance", str(wrong))
        store = self._fleet.leader(SITE).program.homes.local
        for host in store.query(Host).keep(lambda host: host.up):
            for guest in self._hypervisor.guests(host.name):
                if not store.row(Claim, host.name, guest.server_id):
                    raise Violation("every guest has its claim", f"{guest} on {host.name}")
                is_moving = guest.power == "paused" and guest.operation in (DEPART, RECEIVE)
                if is_moving and self._fleet.agent(SITE).program.archive.files:
                    raise Violation("progress: no live migration leaves a guest paused", str(guest))
        for server in store.query(Server):
            if server.task:
                raise Violation("progress: every task ends", str(server))
            guest = self._disks.copies(server.id).get(server.host or "")
            if (guest.power if guest else "absent") != server.power:
                raise Violation("guests match their servers", f"{server} has {guest}")
            if guest is None and not server.left_on and self._disks.live_host(server.id):
                raise Violation("no live disk is disowned", str(server))

    def _takes_changes(self) -> bool:
        leader = self._fleet.current_leader(SITE)
        return leader is not None and not leader.program.homes.local.row(ArchiveHold, SITE)

    def _lose_host_in_a_step(self) -> object:
        """It dies before or after the step takes effect, and is soon given up or wiped."""
        chance, server_id = self._chance, self._chance.choice(self._servers)
        host = self._disks.live_host(server_id)
        if host is None or self._disks.off:
            return None
        log.info("TURN _act: %s", self._act(server_id))
        guest = self._hypervisor.guest(host, server_id)
        if chance.random() < 0.5:
            self._world.try_until(lambda: self._hypervisor.guest(host, server_id) != guest, 3)
        self._switch(host)
        if chance.random() < 0.25:
            self._wipe()
            if returns_at_once := chance.random() < 0.7:
                self._switch(host)
            return host, "wiped", returns_at_once
        self._fence()
        if chance.random() < 0.4:
            return host, "fenced", self._spend_elsewhere()
        failing = chance.choice(((), ("*",)))
        self._hypervisor.faults = replace(PACE, boot_fails_on=failing)
        return host, "fenced", failing, self._run(self._hosts.evacuate(None, self._host(host)))

    def _act(self, server_id: str | None = None, verb: str | None = None) -> object:
        chance, disks, admin = self._chance, self._disks, self._fleet.admin
        server_id = server_id or chance.choice(self._servers)
        if (reply := admin.show(server_id)).status != 200:
            return None
        shown, host = reply.server, reply.server["OS-EXT-SRV-ATTR:host"]
        if shown["status"] == "ACTIVE":
            disks.seen_built(server_id)
        verb = verb or chance.choice(VERBS.get(shown["status"], ("hard",)))
        if host and self._host(host).fenced and chance.random() < 0.8:
            verb = "evacuate"
        action = {
            "soft": ("reboot", {"type": "SOFT"}),
            "hard": ("reboot", {"type": "HARD"}),
            "resize": ("resize", {"flavorRef": flavor_id(chance.choice((1, 2, 4, 8)))}),
            "rebuild": ("rebuild", {"imageRef": self._image_id}),
            "evacuate": ("evacuate", {}),
            "os-resetState": ("os-resetState", {"state": "active"}),
        }.get(verb, (verb, None))
        live = disks.live_host(server_id)
        # A host that is down also shows a power state of 0, so the record decides.
        record = self._fleet.leader(SITE).program.homes.local.get(Server, server_id)
        if verb == "hard" and record and record.power == "absent":
            disks.asked_to_build(server_id)
        status = admin.act(server_id, *action).status
        if status < 300 and verb == "revertResize" and live == host:
            disks.given_up(server_id)
        return server_id, shown["status"], host, action, status

    def _launch(self) -> object:
        reply = self._tenant.launch(self._chance.choice((1, 2, 4)), SITE, **self._fields)
        if reply.status == 202:
            self._servers.append(reply.id)
        return reply.status == 202 and reply.id

    def _spend_elsewhere(self) -> object:
        tenant = self._tenant.at(OTHER_SITE)
        if self._elsewhere and self._chance.random() < 0.5:
            while self._elsewhere:
                self._disks.delete(self._elsewhere.pop(), tenant.destroy).expect(204)
            return "all freed"
        for cores in (4, 2, 1):
            if (reply := tenant.launch(cores, OTHER_SITE)).status == 202:
                self._elsewhere.append(reply.id)
        return f"{len(self._elsewhere)} servers"

    def _delete(self) -> object:
        server_id = self._chance.choice(self._servers)
        return server_id, self._disks.delete(server_id, self._tenant.destroy).status

    def _back_up(self) -> object:
        if self._backup is not None and self._chance.random() < 0.6:
            return None
        rpc = self._crew.rpc
        self._backup = self._run(download_backup(rpc.runtime, rpc, SITE))
        self._wiped_unknown_to_backup = set(self._wiped_unknown_to_site)
        return "taken"

    def _restore(self) -> object:
        if self._backup is None:
            return None
        self._disks.restored()
        self._wiped_unknown_to_site |= self._wiped_unknown_to_backup
        self._run(backups.restore(self._crew, SITE, self._backup, even_if_serving=True))
        return "done"

    def _restore_without_the_live_host(self) -> object:
        """A server moves on after a backup, and its host is fenced unheard."""
        chance, server_id = self._chance, self._chance.choice(self._servers)
        if self._disks.off:
            return None
        for step in chance.choice(MOVES_AROUND_A_BACKUP):
            if step == "backup":
                self._backup = None
                self._back_up()
            elif step == "lose host":
                if lost := self._disks.live_host(server_id):
                    self._switch(lost)
                    self._fence()
            else:
                log.info("TURN _act: %s", self._act(server_id, step))
            self._wait(4)
        earlier, host = sorted(self._disks.off), self._disks.live_host(server_id)
        if host is None or host in earlier:
            return None
        self._switch(host)
        self._restore()
        for returning in earlier:
            self._switch(returning)
        self._fence()
        self._wait(4)
        log.info("TURN _act: %s", self._act(server_id, chance.choice((None, "confirmResize"))))
        self._wait(chance.choice(PAUSES_S))
        # With a server that has a guest elsewhere, this looks like an older copy.
        if chance.random() < 0.5 and self._fleet.admin.show(server_id).status == 200:
            self._run(self._hosts.remove_unknown_guest(None, self._host(host), server_id))
        return server_id, host

    def _switch_power(self) -> object:
        off = self._disks.off
        may_go_off = len(off) < len(self._specs) - 1 and self._chance.random() < 0.6 ** len(off) / (
            1 + len(off)
        )
        host = self._chance.choice([s.name for s in self._specs if (s.name in off) != may_go_off])
        self._switch(host)
        if host not in off:
            self._world.run_for(self._chance.choice((0, 5)))
            self._run(self._hosts.change(None, self._host(host), HostChange(fenced=False)))
        return host, "off" if host in off else "on"

    def _switch(self, host: str) -> None:
        agent = self._fleet.agent(SITE)
        agent.kill()
        self._disks.off ^= {host}
        self._hypervisor.hosts = [s for s in self._specs if s.name not in self._disks.off]
        agent.start()

    def _fence(self) -> object:
        if host := self._host_that_is_off():
            self._disks.fenced(host)
            self._run(self._hosts.change(None, self._host(host), HostChange(fenced=True)))
        return host

    def _empty_host(self) -> object:
        host = self._host(self._chance.choice(self._specs).name)
        if host.fenced:
            return host.name, self._run(self._hosts.evacuate(None, host))
        emptied = self._run(self._hosts.drain(None, host))
        self._run(self._hosts.change(None, host, HostChange(disabled=False)))
        return host.name, emptied

    def _remove_host(self) -> object:
        if (host := self._host_that_is_off()) and self._host(host).fenced:
            self._run(self._hosts.remove(None, self._host(host)))
            return host
        return None

    def _upset_hypervisor(self) -> object:
        failing = self._chance.choice(((), (), ("*",), (self._chance.choice(self._specs).name,)))
        kind = self._chance.choice(("boot_fails_on", "change_fails_on"))
        self._hypervisor.faults = replace(PACE, **{kind: failing})
        return kind, failing

    def _wipe(self) -> object:
        if host := self._host_that_is_off():
            self._run(self._hosts.accept_disk(None, self._host(host)))
            self._disks.wipe(host)
            self._wiped_unknown_to_backup.add(host)
            self._wiped_unknown_to_site.discard(host)
        return host

    def _host_that_is_off(self) -> str | None:
        return self._chance.choice(sorted(self._disks.off)) if self._disks.off else None

    def _host(self, name: str) -> Host:
        for host in self._run(self._hosts.at_site(None, SITE)):
            if host.name == name:
                return host
        raise NotFound(f"{name} has been removed.")

    def _configure(self, **settings: Any) -> None:
        self._run(self._hosts.configure(None, SITE, SettingsChange(**settings)))

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        return self._fleet.operator.run(work)


def run(world: World) -> Counter[str]:
    with ExitStack() as patches:
        if world.random_for("archives").random() < WITHOUT_ARCHIVES:
            patches.enter_context(patch.object(archive, "ArchiveFiles", lambda *_: None))
        return GuestsScenario(world).run()
