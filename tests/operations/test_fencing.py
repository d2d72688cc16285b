"""Debian's fence agents against mock BMCs, from a real site's leader."""

import asyncio
import os
import signal
import time
from contextlib import ExitStack
from uuid import UUID

import pytest

from benchmarks.mock_machine import PASSWORD, SYSTEM, MockMachine, lacking
from skerry.compute.fencing import outside
from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from skerry.models.fencing import Bmc
from tests.lab.real_fleet import RealFleet
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

WORKS, DEAD = "site-001-host-04", "site-001-host-05"


@pytest.fixture
def make_machine(tmp_path):
    if lack := lacking():
        (pytest.fail if os.environ.get("SKERRY_NEED_LIBVIRT") else pytest.skip)(f"needs {lack}")
    with ExitStack() as stack:
        yield lambda host, kind: stack.enter_context(MockMachine(tmp_path / host, kind))


@pytest.mark.parametrize("kind", ["ipmi", "redfish"])
def test_only_the_host_whose_bmc_switches_it_off_is_evacuated(
    make_machine, make_desk, tmp_path, kind
):
    desk = make_desk(sites=1, hosts=5, lone_hosts=2)
    admin, machines, ids = desk.fleet.admin, {h: make_machine(h, kind) for h in (WORKS, DEAD)}, {}
    (wrong := tmp_path / "wrong").write_text("mistyped\n")
    words = "host", "set-bmc", WORKS, *machines[WORKS].words, "--password-file", wrong
    assert "Nothing was changed" in desk.refusal(*words)
    (as_notepad_saves := tmp_path / "right").write_text(PASSWORD + "\r\n", "utf-8-sig")
    for host, machine in machines.items():
        (row,) = desk.run(
            "host", "set-bmc", host, *machine.words, "--password-file", as_notepad_saves
        )
        assert row["bmc"] == "ready"
        server = {"name": "vm", "flavorRef": "c1", "imageRef": IMAGES["cirros"], "networks": "none"}
        server |= {"availability_zone": f"site-001:{host}", "metadata": {"HA_Enabled": "True"}}
        ids[host] = admin.send("POST", SERVERS, {"server": server}).expect(202).json["server"]["id"]
    # The passwords must outlive the keys that they were sealed to, and every node's memory.
    desk.run("rotate", "token-keys", "site-001", "--withdraw-old")
    desk.run("restart", "site-001")
    admin = RealFleet(desk.lab).admin

    def place_of(host):
        server = admin.get(f"{SERVERS}/{ids[host]}").expect(200).json["server"]
        return server["OS-EXT-SRV-ATTR:host"], server["status"]

    def states():
        return [row["bmc"] for row in desk.run("host", "list") if row["bmc"]]

    machines[DEAD].bmc.send_signal(signal.SIGSTOP)
    for machine in machines.values():
        machine.hang()
    desk.lab.kill(WORKS, DEAD)
    deadline = time.monotonic() + 120
    while states() != ["off", "failed"]:
        assert time.monotonic() < deadline, states()
        time.sleep(2)
    eventually(lambda: place_of(WORKS)[1] == "ACTIVE")
    assert machines[WORKS].was_told_off and place_of(WORKS)[0] not in (WORKS, DEAD)
    assert place_of(DEAD)[0] == DEAD
    found = {(t["kind"], t["subject"]) for t in desk.run("doctor", status=3)["troubles"]}
    assert found == {("switched_off", WORKS), ("fence_failed", DEAD), ("down", DEAD)}
    files = (path for path in desk.folder.path.rglob("*") if path.is_file())
    assert not any(b"lab only" in path.read_bytes() for path in files)


@pytest.mark.parametrize(
    ("kind", "given"),
    [("ipmi", UUID(bytes=UUID(SYSTEM).bytes_le)), ("redfish", UUID(SYSTEM)), ("nameless", None)],
)
def test_a_bmc_is_asked_for_its_machines_uuid(make_machine, kind, given):
    words = make_machine(WORKS, kind).words
    options = dict(word.split("=", 2)[1:] for word in words if word.startswith("--option="))
    bmc = Bmc(host=WORKS, agent=words[1], options=options, probe=("", 0), sealed_password={})
    assert asyncio.run(outside.system_uuid(bmc, PASSWORD)) == given
    with pytest.raises(outside.BmcFailure):
        asyncio.run(outside.system_uuid(bmc, "mistyped"))
