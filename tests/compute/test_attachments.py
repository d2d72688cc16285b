"""A second kind of attachment is held and freed with its servers, and needs no other change."""

import pytest

from skerry.compute import attachments
from skerry.compute.orders import Finding
from skerry.mapper import Record, model
from skerry.models.hosts import Address
from skerry.models.servers import Server
from skerry.runtime.errors import NoCapacity
from tests.compute.sites import cores_used


@model("test_seat", home="site", key=("number",))
class Seat(Record, kw_only=True, frozen=True):
    number: int
    server_id: str


class Seats:
    """A site has three, and every server needs one."""

    def offer(self, tx, site, order, flavor, hosts):
        free = [number for number in range(3) if tx.get(Seat, number) is None][: len(hosts)]
        if len(free) < order.min_count:
            raise NoCapacity("There are too few seats.")
        return free

    def reserve(self, tx, server, offered):
        tx.add(Seat(number=offered, server_id=server.id))
        return server

    def release(self, tx, server):
        for seat in tx.query(Seat).keep(lambda seat: seat.server_id == server.id).all():
            tx.delete(seat)
        return server

    def check(self, reader):
        for seat in reader.query(Seat):
            if reader.get(Server, seat.server_id) is None:
                yield Finding("leaked_seat", str(seat.number), "It has no server.")


@pytest.fixture
def seats(monkeypatch):
    monkeypatch.setattr(attachments, "KINDS", [*attachments.KINDS, kind := Seats()])
    return kind


def holders(site, kind):
    return sorted(row.server_id for row in site.store.query(kind))


def test_a_launch_makes_as_many_as_every_kind_can_serve(site, seats):
    site.tenant.launch(1, site.name, networks="auto", min_count=2, max_count=5).expect(202)
    made = sorted(server.id for server in site.store.query(Server))
    assert len(made) == cores_used(site.tenant) == 3
    assert holders(site, Seat) == holders(site, Address) == made

    site.tenant.launch(1, site.name, networks="auto").expect(409)
    assert holders(site, Address) == made and cores_used(site.tenant) == 3


def test_a_deletion_and_a_failed_boot_free_every_kind(site, seats):
    site.tenant.destroy(site.tenant.boot(1, site.name, networks="auto")).expect(204)
    site.misbehave(boot_fails_on=("*",))
    site.tenant.wait_for(site.tenant.launch(1, site.name, networks="auto").expect(202).id, "ERROR")
    site.world.run_for(2)
    assert holders(site, Seat) == holders(site, Address) == []


def test_the_cross_check_names_what_any_kind_has_leaked(site, seats, monkeypatch):
    monkeypatch.setattr(seats, "release", lambda tx, server: server)
    site.tenant.destroy(site.tenant.boot(1, site.name)).expect(204)
    site.world.run_for(2)
    assert [finding.kind for finding in site.findings()] == ["leaked_seat"]
