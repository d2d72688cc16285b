"""Who may read what from a host. The site and the links are stand-ins."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import ValidationError
from msgspec.msgpack import encode
from msgspec.structs import replace

from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.images import ImageCache
from skerry.agent.libvirt.neighbours import OFFER, READ, Neighbours, Piece
from skerry.models.hosts import Guest
from skerry.models.servers import Shape
from skerry.net.topology import Identity
from skerry.runtime import real_runtime
from skerry.runtime.errors import Conflict, Forbidden, NotFound

KEY, IMAGE = ("source", "id"), "a" * 64
TARGET, BYSTANDER = Identity("agent", "s", "target"), Identity("agent", "s", "bystander")


class Sender:
    site, name, goes_to, left_with = "s", "source", "target", 2

    def __init__(self, directory, runner):
        self.runtime, self.handlers, self._run = real_runtime(), {}, runner.run
        self.guest = Guest("id", "p", 2, "stopped", Shape(), "i", None, "resize_migrating")
        files = GuestFiles(directory)
        files.disk.write_bytes(b"disk"), files.config_drive.write_bytes(b"drive")
        files.image_sha256 = lambda: IMAGE
        cache = ImageCache(self.runtime, directory / "images", 100)
        cache.path_of(IMAGE).write_bytes(b"image")
        Neighbours(self, cache, lambda *key: self.guest if key == KEY else None, lambda _: files)

    def serve(self, method, handler, allow):
        self.handlers[method] = handler, allow

    async def call_group(self, *_):
        return SimpleNamespace(goes_to=self.goes_to, left_with=self.left_with)

    def ask(self, peer, method, request):
        handler, allow = self.handlers[method]
        if not allow(peer):
            raise Forbidden("not allowed")
        return self._run(handler(peer, request))


@pytest.fixture
def sender(tmp_path):
    with asyncio.Runner() as runner:
        yield Sender(tmp_path, runner)


def test_only_the_sites_own_hosts_read_an_image(sender):
    assert sender.ask(BYSTANDER, READ, Piece(IMAGE, 2)) == (b"age", 5)
    with pytest.raises(NotFound):
        sender.ask(BYSTANDER, READ, Piece("b" * 64, 0))
    for stranger in (Identity("agent", "other", "target"), Identity("site", "s", "s/node-1")):
        for method, request in ((READ, Piece(IMAGE, 0)), (OFFER, KEY)):
            with pytest.raises(Forbidden):
                sender.ask(stranger, method, request)


@pytest.mark.parametrize("name", ["../" + "a" * 61, "a" * 64 + "\n", "a" * 64 + ".part"])
def test_a_piece_names_nothing_but_a_checksum(name):
    with pytest.raises(ValidationError):
        READ.decode_request(encode(Piece(name, 0)))


def test_a_copy_from_an_earlier_move_is_not_sent(sender):
    sender.left_with = 6
    with pytest.raises(Conflict):
        sender.ask(TARGET, OFFER, KEY)


def test_only_the_target_reads_a_disk_and_only_while_its_guest_has_stopped_to_move(sender):
    piece = Piece(sender.ask(TARGET, OFFER, KEY).disk, 0, KEY)
    assert sender.ask(TARGET, READ, piece) == (b"disk", 4)
    for method, request in ((OFFER, KEY), (READ, piece)):
        with pytest.raises(Forbidden):
            sender.ask(BYSTANDER, method, request)

    stopped, sender.guest = sender.guest, replace(sender.guest, power="running")
    with pytest.raises(Forbidden):
        sender.ask(TARGET, READ, piece)
    with pytest.raises(Conflict):
        sender.ask(TARGET, OFFER, KEY)
    sender.guest, sender.goes_to = stopped, None
    with pytest.raises(Conflict):
        sender.ask(TARGET, OFFER, KEY)


def test_a_moving_guests_image_is_sent_though_the_cache_has_lost_it(sender, tmp_path):
    (tmp_path / "images" / IMAGE).replace(tmp_path / f"image-{IMAGE}")
    sender.ask(TARGET, OFFER, KEY)
    assert sender.ask(TARGET, READ, Piece(IMAGE, 0)) == (b"image", 5)
