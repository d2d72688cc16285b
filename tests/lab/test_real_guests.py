"""A lab with real guests, through its API, while its processes are killed."""

import os
import signal
from pathlib import Path

import psutil
import pytest

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from skerry.lab.plan import Plan
from skerry.lab.real_guests import image_source
from tests.agent.machines import need_real_guests
from tests.lab.guests import AGENT, MACHINE, SITE, Guests
from tests.lab.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def make_guests(make_real_fleet):
    need_real_guests()
    return lambda sites=1: Guests(make_real_fleet(sites=sites, hosts=1, driver="libvirt"))


def is_told_to_end(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("ShdPnd:")[1].split()[0], 16) >> (signal.SIGTERM - 1) & 1


def test_a_whole_host_is_started_by_its_name(make_guests):
    lab = make_guests().lab
    (host,) = (host["name"] for host in lab.cluster["sites"][0]["hosts"])
    lab.kill(host)
    states = {process.name: process.state for process in lab.start(host)}
    assert states == {MACHINE: "running", AGENT: "running"}


def test_an_agent_killed_in_a_launch_or_a_delete_neither_doubles_nor_leaks_a_guest(make_guests):
    guests = make_guests()
    lab, tenant = guests.lab, guests.tenant

    def kill_once_running_but_unrecorded():
        lab.pause(AGENT)
        server_id = guests.launch()
        # The agent will wait for ever to write its record into this.
        (guests.directory / server_id).mkdir(parents=True)
        os.mkfifo(guests.directory / server_id / "guest.json.new")
        lab.resume(AGENT)
        eventually(lambda: guests.emulators(server_id))
        lab.kill(AGENT)
        guests.wait_for(server_id, "BUILD")
        return server_id

    kept = kill_once_running_but_unrecorded()
    lab.start(AGENT)
    guests.wait_for(kept, "ACTIVE", "boot 1")
    guests.assert_only(kept)
    (emulator,) = guests.emulators()

    unwanted = kill_once_running_but_unrecorded()
    tenant.at(SITE).send("DELETE", f"{SERVERS}/{unwanted}").expect(204)
    lab.start(AGENT)
    eventually(lambda: tenant.show(SITE, unwanted).status == 404)
    guests.assert_only(kept)
    assert guests.emulators() == [emulator]

    # A stopped emulator holds the delete up half way.
    emulator.suspend()
    tenant.at(SITE).send("DELETE", f"{SERVERS}/{kept}").expect(204)
    eventually(lambda: is_told_to_end(emulator))
    lab.kill(AGENT)
    emulator.resume()
    tenant.show(SITE, kept).expect(200)
    lab.start(AGENT)
    eventually(lambda: tenant.show(SITE, kept).status == 404)
    guests.assert_only()


def test_a_cut_site_boots_a_second_guest_from_its_cache(make_guests):
    guests = make_guests(sites=3)
    source = image_source(guests.lab.folder, Plan.load(guests.lab.folder).block)
    body = source | {"skerry_sha256": "0" * 64, "disk_format": "raw", "visibility": "public"}
    corrupt = guests.admin.send("POST", "/image/v2/images", body).expect(201).json["id"]
    first = guests.launch(image=corrupt)
    assert "its checksum is" in guests.fault(first)
    refused = guests.tenant.at(SITE).launch("vm", "42", IMAGES["cirros"], SITE).expect(409)
    assert "no location" in refused.json["conflictingRequest"]["message"]
    booted = guests.boot()

    guests.lab.cut(SITE)
    guests.lab.kill("images")
    cached = guests.boot("from the cache")
    assert "user_data: from the cache" in guests.console(cached)
    third = guests.launch(image=corrupt)
    assert "refused" in guests.fault(third)
    for server_id in (first, third):
        guests.tenant.delete(SITE, server_id)
    guests.assert_only(booted, cached, is_cut=True)


def test_after_a_power_cut_only_the_guests_that_ran_come_back(make_guests):
    guests = make_guests()
    running, stopped = guests.boot(), guests.launch("#!/bin/sh\npoweroff -f")
    guests.wait_for(stopped, "SHUTOFF")
    guests.act(running, "resize", {"flavorRef": "84"}).expect(202)
    guests.wait_for(running, "VERIFY_RESIZE", "boot 2: 1 vCPUs, 2 GB")
    guests.act(running, "confirmResize").expect(204)

    for boots, victims in ((3, [AGENT, MACHINE]), (4, [MACHINE])):
        (emulator,) = guests.emulators()
        guests.lab.kill(*victims)
        assert psutil.wait_procs([emulator], PATIENCE_S)[0]
        guests.lab.start(MACHINE), guests.lab.start(AGENT)
        guests.wait_for(running, "ACTIVE", f"boot {boots}: 1 vCPUs, 2 GB")
    guests.wait_for(stopped, "SHUTOFF")
    guests.tenant.delete(SITE, stopped)
    guests.assert_only(running)

    (emulator,) = guests.emulators()
    guests.lab.down()
    eventually(lambda: not emulator.is_running())
