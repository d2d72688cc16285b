"""A real guest moves between two hosts, while a client has it count on its disk."""

import json
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from functools import partial
from itertools import pairwise

import psutil
import pytest

from skerry.lab.client import SERVERS
from tests.agent.machines import need_networks, need_real_guests
from tests.lab.guests import SITE
from tests.lab.test_real_moves import AGENTS, FIRST, SECOND, Hosts
from tests.lab.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.slow

# It answers each line with its boot's id and the next number, once that is synced. With a volume,
# it counts on both disks, and goes on from the lower.
COUNTS = """#!/bin/sh
cat > /count <<'END'
#!/bin/sh
while read -r _; do
    n=$(for disk in /dev/vd[ac]; do
        echo $(($(dd if=$disk bs=512 skip=131072 count=1 2>/dev/null | tr -d '\\0') + 0))
    done | sort -n | head -n 1)
    for disk in /dev/vd[ac]; do
        printf $((n + 1)) | dd of=$disk bs=512 seek=131072 conv=sync,fsync 2>/dev/null
    done
    echo "$(cat /proc/sys/kernel/random/boot_id) $((n + 1))"
done
END
chmod +x /count
nc -ll -p 80 -e /count &
"""
# Its lines are long, so that a host's old record of the connection goes stale.
ASKS = """
import itertools, socket, sys, time
for connection in itertools.count():
    try:
        with socket.create_connection((sys.argv[1], 80), 1) as line, line.makefile() as answers:
            line.settimeout(15)
            ask = b"?" * 500 + b"\\n"
            while line.sendall(ask) or (answer := answers.readline()).endswith("\\n"):
                print(connection, answer.strip(), flush=True)
    except OSError:
        time.sleep(0.2)
"""


class Counter(Hosts):
    def __init__(self, fleet, stack, scratch, **fields):
        super().__init__(fleet, stack)
        self.id, self._answers = self.boot(COUNTS, **fields), scratch / "answers"
        self.act(self.id, "addSecurityGroup", {"name": "skerry-open"}).expect(202)
        address = self.show(self.id)["addresses"][SITE][0]["addr"]
        inside = "nsenter", "--net", "--target", str(self.lab.processes(f"{SITE}/switch")[0].pid)
        output = stack.enter_context(self._answers.open("w"))
        client = subprocess.Popen([*inside, sys.executable, "-c", ASKS, address], stdout=output)
        stack.callback(stack.enter_context(client).kill)
        self.goes_on()

    def answers(self):
        """Each one's connection, boot and number."""
        return [line.split() for line in self._answers.read_text().split("\n")[:-1]]

    def goes_on(self, by=10):
        least = len(self.answers()) + by
        eventually(lambda: len(self.answers()) >= least)
        numbers = [int(number) for _, _, number in self.answers()]
        assert all(earlier < later for earlier, later in pairwise(numbers))

    def migrate(self):
        """Returns the source and the target."""
        source, action = self.host_of(self.id), {"os-migrateLive": {"host": None}}
        self.admin.send("POST", f"{SERVERS}/{self.id}/action", action).expect(202)
        return source, FIRST if source == SECOND else SECOND

    def files_on(self, host):
        return self.lab.folder.data_dir(AGENTS[host]) / "guests" / host / self.id

    def has_recorded(self, host, task):
        with suppress(OSError, ValueError):
            return task in json.loads((self.files_on(host) / "guest.json").read_bytes())
        return False

    def settle(self):
        eventually(lambda: self.show(self.id)["status"] == "ACTIVE")
        self.goes_on()
        host = self.host_of(self.id)
        assert self.running_on(self.id) == [host]
        assert [each for each in AGENTS if self.files_on(each).exists()] == [host]
        return host


@pytest.fixture
def make_guest(make_real_fleet, tmp_path):
    need_real_guests(), need_networks()
    with ExitStack() as stack:
        yield partial(Counter, make_real_fleet(sites=1, hosts=2, driver="libvirt"), stack, tmp_path)


@pytest.fixture
def guest(make_guest):
    volume = {"source_type": "blank", "destination_type": "volume", "volume_size": 1}
    return make_guest(block_device_mapping_v2=[volume])


def test_it_keeps_its_connection_there_and_back_and_can_still_be_suspended(make_guest):
    guest = make_guest()
    for _ in range(3):
        source = guest.host_of(guest.id)
        guest.desk.run("host", "drain", source, "--live")
        guest.desk.run("host", "enable", source)
        assert guest.settle() != source
        guest.goes_on(by=200)
    assert len({(connection, boot) for connection, boot, _ in guest.answers()}) == 1
    for action, status in (("suspend", "SUSPENDED"), ("resume", "ACTIVE")):
        guest.act(guest.id, action).expect(202)
        guest.wait_for(guest.id, status)
    guest.goes_on()
    _, target = guest.migrate()
    assert guest.settle() == target
    assert len({boot for _, boot, _ in guest.answers()}) == 1
    guest.act(guest.id, "reboot", {"type": "HARD"}).expect(202)
    guest.settle()


@pytest.mark.parametrize("victim", ["agent", "daemon", "power"])
@pytest.mark.parametrize("end", ["source", "target"])
def test_a_host_that_fails_at_any_stage_loses_no_synced_write(guest, end, victim):
    def strike(source, target):
        host = source if end == "source" else target
        if victim == "daemon":
            machine = guest.lab.processes(AGENTS[host].replace("agent", "libvirt"))[0]
            children = psutil.Process(machine.pid).children(recursive=True)
            return next(each for each in children if each.name() == "libvirtd").kill()
        name = AGENTS[host] if victim == "agent" else host
        guest.lab.kill(name), guest.lab.start(name)

    boots = strike_at_each_stage(guest, strike)
    assert victim == "power" or len(boots) == 1


def test_so_does_the_loss_of_all_the_sites_nodes(guest):
    def strike(*_):
        nodes = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
        [guest.lab.kill(each) for each in nodes], [guest.lab.start(each) for each in nodes]

    assert len(strike_at_each_stage(guest, strike)) == 1


def strike_at_each_stage(guest, strike):
    """A stage may pass before it is seen, and the blow then falls in a later one."""
    for has_come in (
        lambda source, _: (guest.files_on(source) / "sending").exists(),
        lambda _, target: guest.has_recorded(target, "live_receiving"),
        lambda source, _: guest.has_recorded(source, "live_departing"),
        lambda _, target: guest.has_recorded(target, "live_taking_over"),
    ):
        ends, deadline = guest.migrate(), time.monotonic() + PATIENCE_S
        while not (has_come(*ends) or guest.has_recorded(ends[1], "live_taking_over")):
            assert time.monotonic() < deadline
            time.sleep(0.002)
        strike(*ends)
        eventually(
            lambda: all(row["state"] == "up" for row in guest.desk.run("host", "list", SITE))
        )
        guest.settle()
    return {boot for _, boot, _ in guest.answers()}
