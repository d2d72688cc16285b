"""Who may write a host's copy of a volume. The daemon is real, and the links are stand-ins."""

import asyncio
import os
import subprocess
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

pytest.importorskip("libvirt")

from skerry.agent.libvirt.volumes.copy import CLOSE, OPEN, Opening
from skerry.agent.libvirt.volumes.volumes import Volumes
from skerry.models.volumes import VolumeOrder
from skerry.net.topology import Identity
from skerry.runtime import real_runtime
from skerry.runtime.errors import Conflict, Forbidden
from tests.agent.machines import need_real_guests

pytestmark = pytest.mark.slow

FIRST, SECOND = Identity("agent", "s", "first"), Identity("agent", "s", "second")
NEW = VolumeOrder("holder", "id", 1, 1, 1, "first", ("holder",), is_new=True)
MOVED = replace(NEW, generation=2, turn=2, front="second", is_new=False)


class Holder:
    def __init__(self, directory, runner):
        self._directory, self._run, self._handlers = directory, runner.run, {}
        self.file = directory / "volumes/holder/id/data.raw"

    def start(self):
        async def start():
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
            self.volumes = Volumes(real_runtime(), self._directory, None, None, {}, None)
            self.volumes.join(SimpleNamespace(site="s", serve=self._serve), "127.0.0.1:1", (0, 0))

        self._run(start())

    def _serve(self, method, handler, allow):
        self._handlers[method] = handler, allow

    def obey(self, order):
        async def obey():
            reports = asyncio.Queue()
            self.volumes.follow([order], reports.put_nowait)
            return await reports.get()

        return self._run(obey())

    def ask(self, peer, method, request):
        handler, allow = self._handlers[method]
        if not allow(peer):
            raise Forbidden("not allowed")
        return self._run(handler(peer, request))

    def open(self, peer, turn, may_be_blank=False):
        return self.ask(peer, OPEN, Opening("holder", "id", turn, may_be_blank))

    def takes_write(self, port, key):
        """With no key, it tries without TLS."""
        (self._directory / "keys.psk").write_text(f"holder:{key}\n")
        creds = f"tls-creds-psk,id=tls,endpoint=client,username=holder,dir={self._directory}"
        image = f"driver=nbd,host=127.0.0.1,port={port},export=copy" + ",tls-creds=tls" * bool(key)
        command = "qemu-io", "--object", creds, "--image-opts", image, "-c", "write 0 512"
        return subprocess.run(command, capture_output=True).returncode == 0


@pytest.fixture
def holder(tmp_path):
    need_real_guests()
    with asyncio.Runner() as runner:
        (holder := Holder(tmp_path, runner)).start()
        holder.obey(NEW)
        yield holder
        holder.obey(VolumeOrder("holder", "id", 9, 9, 0, "", (), erases=True))
        assert not holder.file.parent.exists()


def test_only_the_latest_session_of_the_latest_turns_front_can_write(holder):
    for stranger in SECOND, Identity("agent", "other", "first"), Identity("site", "s", "s/node-1"):
        with pytest.raises(Forbidden):
            holder.open(stranger, 1, True)
    old, new = holder.open(FIRST, 1, True), holder.open(FIRST, 1)
    assert holder.takes_write(new.port, new.key)
    for port, key in (old.port, old.key), (new.port, old.key), (new.port, ""):
        assert not holder.takes_write(port, key)
    holder.obey(MOVED)
    assert not holder.takes_write(new.port, new.key)
    holder.start()
    assert holder.obey(replace(NEW, generation=3)).later_turn == 2
    for peer, turn in (FIRST, 1), (FIRST, 2), (SECOND, 1):
        with pytest.raises(Forbidden):
            holder.open(peer, turn)
    last = holder.open(SECOND, 2)
    assert holder.takes_write(last.port, last.key)


def test_it_is_marked_until_its_last_session_is_closed(holder):
    old, new = holder.open(FIRST, 1, True), holder.open(FIRST, 1)
    assert (old.was_marked, new.was_marked) == (False, True)
    holder.ask(FIRST, CLOSE, ("holder", "id", old.key))
    holder.start()
    last = holder.open(FIRST, 1)
    assert last.was_marked
    holder.ask(FIRST, CLOSE, ("holder", "id", last.key))
    assert not holder.open(FIRST, 1).was_marked


def test_a_copy_that_was_cut_short_is_not_filled_up_with_zeros(holder):
    holder.open(FIRST, 1, True)
    holder.obey(replace(MOVED, size_gb=2))
    os.truncate(holder.file, 1 << 29)
    with pytest.raises(Conflict):
        holder.open(SECOND, 2)
    assert holder.file.stat().st_size == 1 << 29


def test_an_order_that_only_the_disk_remembers_gives_no_guest_a_volume(holder):
    attached = replace(MOVED, standby="holder", server_id="server", device="vde")
    holder.obey(attached)
    holder.start()
    assert not holder.volumes.awaited(("holder", "server"))
    holder.obey(attached)
    assert holder.volumes.awaited(("holder", "server"))


def test_a_lost_copy_is_never_made_again_blank(holder):
    holder.open(FIRST, 1, True)
    holder.obey(MOVED)
    holder.file.unlink()
    assert holder.obey(replace(MOVED, generation=3, is_new=True)).failed == ("holder",)
    for may_be_blank in False, True:
        with pytest.raises(Conflict):
            holder.open(SECOND, 2, may_be_blank)
    assert not holder.file.exists()
