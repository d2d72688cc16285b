"""What a thief with one trustee's key can make a restored region believe."""

from types import SimpleNamespace

import pytest

from skerry.mapper import decode_record, encode_record, replace
from skerry.models.plans import StoredPlan
from skerry.models.recovery import Deposit, DepositedRow
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import SSH, Neutron

STOLEN, RULE = "site-003", "security_group_rule"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A region believes its fullest copy")
def test_one_trustee_cannot_widen_a_tenants_rule(make_fleet):
    fleet = make_fleet(sites=4, replicas=1)
    neutron, region = Neutron(fleet.tenant), SimpleNamespace(fleet=fleet, name=fleet.regions[0])
    backup = back_up(region)
    rule = neutron.allow(neutron.make("security_group", name="web"), **SSH).json[RULE]
    fleet.world.run_for(30)

    def forge(tx):
        for row in tx.query(DepositedRow).all():
            if row.key.startswith(StoredPlan.schema.primary.prefix):
                stored = decode_record(StoredPlan, row.body)
                items = stored.plan.items
                items[rule["id"]] = replace(items[rule["id"]], last_port=65535)
                tx.put(replace(row, body=encode_record(stored)))
        held = tx.get(Deposit, region.name)
        tx.put(replace(held, through=held.through + 1))

    async def store_forgery():
        await thief.program.homes.write_now(forge)

    (thief := fleet.leader(STOLEN)).run(store_forgery())
    restore(region, backup)
    fleet.world.run_for(60)
    assert neutron.show(RULE, rule)["port_range_max"] == 22
