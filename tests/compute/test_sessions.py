"""The site's side of the agent protocol, spoken by hand in the agent's place."""

import pytest
from msgspec.structs import asdict

from benchmarks.lives import give_each_host_an_agent
from skerry.compute.agents import feed
from skerry.compute.agents.feed import Feed
from skerry.compute.agents.protocol import (
    ATTACH,
    EXCHANGE,
    HELLO,
    HOLD_S,
    SETUP,
    Exchange,
    Greeting,
    Inventory,
    Report,
)
from skerry.compute.agents.reports import REMOVALS_WAIT_S
from skerry.compute.agents.session import Session
from skerry.models.servers import Server
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from skerry.runtime.errors import Conflict, Forbidden
from skerry.runtime.release import FORMAT
from skerry.store import transactions
from tests.compute.sites import HOST_1, HOST_2, Site


class Puppet:
    """An agent with a certificate for one host only."""

    def __init__(self, site, at="site-001", host=HOST_1):
        async def main(process):
            return Rpc(process.runtime, process.network, Topology(site.fleet.groups.values()))

        site.agent.kill()
        self.site, self.spec = site, next(h for h in site.hypervisor.hosts if h.name == host)
        self.process = site.world.add(Identity("agent", at, host), main).start()
        site.world.run_until(lambda: self.process.program)

    def call(self, method, request):
        leader = self.site.fleet.leader(self.site.name).name
        return self.process.run(self.process.program.call(leader, method, request, 5))

    def hello(self):
        welcome = self.call(HELLO, [Greeting(**asdict(self.spec), format=FORMAT)])
        self.session, self.revision = welcome.session, welcome.revision

    def attach(self, guests=()):
        return self.call(ATTACH, Inventory(self.session, self.spec.name, list(guests)))

    def news(self):
        news = self.call(EXCHANGE, Exchange(self.session, [], self.revision))
        self.revision = news.revision
        return [guest for _, guest in news.instructions]

    def report(self, guest, host=HOST_1, session=None, then_wait_s=2 * REMOVALS_WAIT_S):
        report = Report(host, guest.server_id, guest.generation, guest.power)
        self.call(EXCHANGE, Exchange(session or self.session, [report], None))
        self.site.world.run_for(then_wait_s)


@pytest.fixture
def puppet(make_site):
    return Puppet(make_site(hosts=1))


def test_a_late_report_does_not_end_a_newer_step(puppet):
    tenant = puppet.site.tenant
    server_id = tenant.launch().id
    puppet.hello()
    (boot,) = puppet.attach()
    puppet.report(boot)
    tenant.act(server_id, "os-stop").expect(202)
    puppet.report(boot)
    assert tenant.show(server_id).server["OS-EXT-STS:task_state"] == "powering-off"


def test_a_report_that_the_store_refuses_ends_the_session(puppet, monkeypatch):
    server_id = puppet.site.tenant.launch().id
    puppet.hello()
    (boot,) = puppet.attach()
    with monkeypatch.context() as full:
        full.setattr(transactions, "MAX_IN_FLIGHT", 0)
        puppet.report(boot)
    with pytest.raises(Conflict, match="session has ended"):
        puppet.news()
    puppet.hello()
    assert puppet.attach([boot]) == [boot]
    puppet.report(boot)
    assert puppet.site.tenant.show(server_id).server["status"] == "ACTIVE"


def test_an_instruction_given_while_attaching_is_delivered_once(puppet):
    puppet.hello()
    server_id = puppet.site.tenant.launch().id
    delivered = puppet.attach() + puppet.news() + puppet.news()
    assert [guest.server_id for guest in delivered] == [server_id]


def test_shrinking_a_claim_is_not_an_instruction(puppet):
    tenant = puppet.site.tenant
    server_id = tenant.launch(4).id
    puppet.hello()
    puppet.report(*puppet.attach())
    tenant.resize(server_id, 1)
    puppet.report(*puppet.news())
    tenant.act(server_id, "confirmResize").expect(204)
    assert puppet.news() == []


def test_a_superseded_session_can_neither_report_nor_attach(puppet):
    puppet.site.tenant.launch()
    puppet.hello()
    (boot,), old = puppet.attach(), puppet.session
    with pytest.raises(Conflict):
        puppet.attach()
    puppet.hello()
    with pytest.raises(Conflict):
        puppet.report(boot, session=old)


def test_a_hosts_certificate_speaks_for_that_host_only(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_2}", user_data="aGk=")
    guest, puppet = site.guests_of(server_id)[HOST_2], Puppet(site)
    with pytest.raises(Forbidden):
        puppet.call(HELLO, site.hypervisor.hosts)
    puppet.hello()
    with pytest.raises(Forbidden):
        puppet.report(guest, host=HOST_2)
    with pytest.raises(Forbidden):
        puppet.call(SETUP, (HOST_2, server_id))
    assert puppet.call(SETUP, (HOST_1, server_id)) is None


def test_an_agent_of_another_site_is_refused(fleet):
    with pytest.raises(Forbidden):
        Puppet(Site(fleet), at="site-002").hello()


def test_an_exchange_that_is_repeated_gets_its_instructions_again(puppet):
    puppet.hello()
    puppet.attach()
    server_id, revision = puppet.site.tenant.launch().id, puppet.revision
    assert [guest.server_id for guest in puppet.news()] == [server_id]
    puppet.revision = revision
    assert [guest.server_id for guest in puppet.news()] == [server_id]


def test_a_claim_on_one_host_is_no_work_for_the_session_of_another(make_site, monkeypatch):
    site = make_site(hosts=2)
    puppet, looks = Puppet(site), []
    puppet.hello()
    puppet.attach()
    leader = site.fleet.leader(site.name).name
    exchange = Exchange(puppet.session, [], puppet.revision)
    held = puppet.process.begin(puppet.process.program.call(leader, EXCHANGE, exchange, 30))
    site.world.run_for(0.1)
    monkeypatch.setattr(Session, "instructions", lambda *_: looks.append(1))
    site.admin.launch(site=f"{site.name}:{HOST_2}").expect(202)
    site.world.run_for(0.1)
    assert not (looks or held.done)


def test_the_reports_of_several_agents_share_a_transaction(make_site):
    site = make_site(hosts=2)
    puppets = [Puppet(site), Puppet(site, host=HOST_2)]
    for puppet in puppets:
        puppet.hello()
        puppet.attach()
    ids = [site.admin.launch(site=f"{site.name}:{p.spec.name}").id for p in puppets]
    for puppet, (boot,) in [(puppet, puppet.news()) for puppet in puppets]:
        puppet.report(boot, puppet.spec.name, then_wait_s=0)
    site.world.run_for(0.1)
    first, second = (site.store.get(Server, server_id) for server_id in ids)
    assert (first.status, second.status, first.revision) == ("ACTIVE", "ACTIVE", second.revision)


def test_a_held_exchange_ends_in_time_and_at_once_with_its_session(puppet):
    world = puppet.site.world
    puppet.hello()
    puppet.attach()
    for _ in range(3):
        began = world.now
        assert puppet.news() == []
        assert HOLD_S / 2 < world.now - began < HOLD_S + 0.01
    leader = puppet.site.fleet.leader(puppet.site.name).name
    exchange = Exchange(puppet.session, [], puppet.revision)
    held = puppet.process.begin(puppet.process.program.call(leader, EXCHANGE, exchange, 30))
    world.run_for(0.1)
    puppet.hello()
    with pytest.raises(Conflict, match="session has ended"):
        held.result(within_s=0.01)


def test_a_busy_leader_gives_its_agents_fewer_and_fuller_answers(make_site, monkeypatch):
    monkeypatch.setattr(feed, "NEWS_PER_S", 10)
    monkeypatch.setattr(feed, "NEWS_BURST", 2)
    site = make_site(hosts=4, host_vcpus=32)
    give_each_host_an_agent(site.fleet)
    site.tenant.boot()
    site.world.run_for(1)
    sizes, news = [], Feed._news
    monkeypatch.setattr(
        Feed, "_news", lambda s, told, *rest: sizes.append(len(told)) or news(s, told, *rest)
    )
    launches = []
    for _ in range(40):
        launches.append(site.tenant.launch().expect(202).id)
        site.world.run_for(0.01)
    site.world.run_for(0.6)
    assert {site.store.get(Server, server_id).status for server_id in launches} == {"ACTIVE"}
    assert sum(sizes) == 40 and sum(map(bool, sizes)) <= 12
