"""A thief with one trustee's key cannot change what a restored region takes back."""

from types import SimpleNamespace

import pytest

from skerry.mapper import encode_record, replace
from skerry.models.plans import PlanPiece, StoredPlan
from skerry.models.recovery import Deposit, DepositedRow
from skerry.networks import storage
from skerry.networks.pieces import Pieces, each_name, head_of
from skerry.recovery.deposits import trustee
from skerry.recovery.deposits.seals import Digest, seal
from skerry.recovery.deposits.sender import Sender
from skerry.recovery.deposits.taking_back import Found, TakingBack, in_tables
from skerry.runtime.errors import Conflict, Unavailable
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import SSH, Neutron
from tests.recovery.test_deposits import each_node

# Of equally full copies, the first site's is read.
FIRST, RULE = "site-001", "security_group_rule"


@pytest.fixture
def region(make_fleet):
    fleet = make_fleet(sites=4, replicas=1)
    return SimpleNamespace(fleet=fleet, name=fleet.regions[0])


def write_at(fleet, site, change):
    async def write():
        homes = thief.program.homes
        await homes.write_now(lambda tx: change(tx, homes.rpc.network))

    (thief := fleet.leader(site)).run(write())


def plans_in(tx):
    rows = [r for r in tx.query(DepositedRow) if r.key.startswith(StoredPlan.schema.primary.prefix)]
    assert rows
    return rows


def widen(tx, _):
    (row,) = plans_in(tx)
    tables = in_tables((each.key, each.body) for each in tx.query(DepositedRow))
    (stored,) = storage.deposited_in(Found(tx.query(Deposit).first(), tables))
    items = stored.plan.items
    (rule,) = (key for key in items if getattr(items[key], "last_port", None) == 22)
    items[rule] = replace(items[rule], last_port=65535)
    pieces = Pieces(stored.plan)
    for name in each_name(pieces.names):
        piece = PlanPiece(project_id=stored.project_id, name=name, packed=pieces.packed(name))
        tx.put(replace(row, key=PlanPiece.schema.key_of(piece), body=encode_record(piece)))
    head = replace(stored, plan=head_of(stored.plan), pieces=pieces.names)
    tx.put(replace(row, body=encode_record(head)))


def widen_and_claim_more(tx, network):
    widen(tx, network)
    held = tx.query(Deposit).first()
    tx.put(replace(held, through=held.through + 1))


def widen_and_sign(tx, network):
    widen_and_claim_more(tx, network)
    digest = Digest().after((row.key, row.body) for row in tx.query(DepositedRow))
    held = tx.query(Deposit).first()
    tx.put(replace(held, seal=seal(network, held, digest)))


def hide(tx, _):
    for row in plans_in(tx):
        tx.delete(row)


def check_a_rule_outlives(region, theft):
    fleet, neutron = region.fleet, Neutron(region.fleet.tenant)
    backup = back_up(region)
    rule = neutron.allow(neutron.make("security_group", name="web"), **SSH).json[RULE]
    fleet.world.run_for(30)
    theft()
    restore(region, backup)
    fleet.world.run_for(60)
    assert neutron.show(RULE, rule)["port_range_max"] == 22


@pytest.mark.parametrize("stolen", [FIRST, "site-003"])
@pytest.mark.parametrize("forge", [widen, widen_and_claim_more, widen_and_sign, hide])
def test_one_trustee_cannot_change_a_tenants_rule(region, monkeypatch, forge, stolen):
    """The region hears all but one of its trustees, and that one must not be the thief."""

    async def ask(taking, site, after_s=0, honest=TakingBack._ask):
        await honest(taking, site, after_s + 2 * (site == "site-004"))

    async def read(taking, source, honest=TakingBack._read):
        sources.append(source.site)
        return await honest(taking, source)

    sources = []
    monkeypatch.setattr(TakingBack, "_ask", ask)
    monkeypatch.setattr(TakingBack, "_read", read)
    check_a_rule_outlives(region, lambda: write_at(region.fleet, stolen, forge))
    if forge in (widen, hide):  # The others' heads give them away before any read.
        assert sources[0] == FIRST


@pytest.mark.parametrize("is_endless", [False, True], ids=["refused", "endless"])
def test_one_trustee_cannot_hold_up_the_reading(request, monkeypatch, is_endless):
    """The thief has whichever site is read first, as that depends on who answers soonest."""

    def read(reader, place, honest=trustee._read):
        asked.append(reader.get(Deposit, "marked").trustees)
        if asked[-1] != asked[0]:
            return honest(reader, place)
        if is_endless:
            return [(b"", b"")]
        raise Conflict("No.")

    def mark_each_site():
        for site in region.fleet.sites:
            mark = Deposit(region="marked", trustees=(site,))
            write_at(region.fleet, site, lambda tx, _, mark=mark: tx.put(mark))

    monkeypatch.setattr(trustee, "_read", read)
    region, asked = request.getfixturevalue("region"), []
    check_a_rule_outlives(region, mark_each_site)
    assert len(set(asked)) > 1


@pytest.mark.parametrize("unaware", [["site-002"], ["site-002", "site-003"]])
def test_an_older_copy_hides_no_confirmed_rule_during_a_cut(region, monkeypatch, unaware):
    async def write(sender, batch):
        if sender._site in unaware:
            raise Unavailable("It was lost.")
        await deliver(sender, batch)

    def whole_copy(tx):
        return [*tx.query(Deposit), *tx.query(DepositedRow)]

    def show_older(tx, _):
        for row in whole_copy(tx):
            tx.delete(row)
        for row in older:
            tx.put(row)

    fleet, neutron, older = region.fleet, Neutron(region.fleet.tenant), []
    group = neutron.make("security_group", name="web")
    fleet.world.run_for(3)
    backup = back_up(region)
    write_at(fleet, FIRST, lambda tx, _: older.extend(whole_copy(tx)))
    deliver = Sender._write
    monkeypatch.setattr(Sender, "_write", write)
    answer = neutron.allow(group, **SSH).expect(*([201] if len(unaware) == 1 else [201, 503, 504]))
    each_node(fleet, [region.name], "kill")
    fleet.cut("site-004")
    write_at(fleet, FIRST, show_older)
    monkeypatch.setattr(Sender, "_write", deliver)
    restore(region, backup)
    fleet.world.run_for(60)
    rules = neutron.show("security_group", group)["security_group_rules"]
    assert (22 in [rule["port_range_max"] for rule in rules]) == (answer.status == 201)
