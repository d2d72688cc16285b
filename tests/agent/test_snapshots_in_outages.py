"""A running guest's snapshot outlasts libvirt's daemon, for which a stand-in answers."""

import asyncio
from types import SimpleNamespace

import pytest

pytest.importorskip("libvirt")

import libvirt

from skerry.agent.libvirt import daemon, snapshots

KEY = ("host", "server")


def test_a_snapshot_waits_for_the_daemon_and_begins_again_if_that_forgot_it(monkeypatch, tmp_path):
    monkeypatch.setattr(snapshots, "ANSWER_WITHIN_S", 5)
    monkeypatch.setattr(daemon, "RETRY_S", 0.001)
    outcomes = [libvirt.VIR_DOMAIN_JOB_NONE, libvirt.VIR_DOMAIN_JOB_COMPLETED]
    begun, refused = [], []
    # Each refusal takes a second.
    monkeypatch.setattr(snapshots, "time", SimpleNamespace(monotonic=lambda: len(refused)))

    async def answer(_, work, *__):
        if begun and len(refused) < 20:
            refused.append(work)
            raise daemon._Disconnected
        if work is snapshots._begin:
            begun.append(work)
        return {"type": outcomes.pop(0)} if work is snapshots._outcome else True

    monkeypatch.setattr(daemon.Daemon, "_try", answer)
    asyncio.run(snapshots._copy(daemon.Daemon(None, lambda: None), KEY, None, tmp_path / "copy"))
    assert (len(begun), outcomes) == (2, [])
