"""During an upgrade, a node keeps the fields of a record that its version does not know."""

import msgspec

from simulation.fleet.client import COMPUTE
from skerry.directory import log
from skerry.directory.procedures import CHANGE, Address, Change
from skerry.models.directory import Flavor, LogEntry, LogPosition

encode, decode = msgspec.msgpack.encode, msgspec.msgpack.decode


def copies(fleet, flavor_id):
    fleet.world.run_for(5)
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
    return [decode(node.program.homes.local.row(Flavor, flavor_id)) for node in nodes]


def test_a_later_versions_field_is_copied_and_survives_a_change(fleet):
    home = fleet.leader("region-01")

    def write_as_a_later_version(tx):
        entry = tx.get(LogEntry, "flavor", encode(("c1",)))
        sequence = log.next_sequence(tx, entry.origin)
        body = encode([*decode(entry.body), "from the future"])
        tx.put_row(Flavor, body)
        tx.put(msgspec.structs.replace(entry, sequence=sequence, body=body))
        tx.put(LogPosition(origin=entry.origin, sequence=sequence, settled=sequence))

    home.call(home.program.homes.write_now, write_as_a_later_version)
    assert {row[-1] for row in copies(fleet, "c1")} == {"from the future"}

    fleet.admin.put(f"{COMPUTE}/flavors/c1", {"flavor": {"description": "changed"}}).expect(200)
    assert all("changed" in row and row[-1] == "from the future" for row in copies(fleet, "c1"))


def test_a_change_from_an_earlier_version_keeps_the_fields_that_it_lacks(fleet):
    specs = f"{COMPUTE}/flavors/c1/os-extra_specs"
    fleet.admin.post(specs, {"extra_specs": {"kept": "yes"}}).expect(200)
    home = fleet.leader("region-01").program.homes
    fields = decode(home.local.row(Flavor, "c1"))[: Flavor.schema.fields.index("extra_specs")]
    fields[Flavor.schema.fields.index("description")] = "changed"
    basis = log.version(home.local, home.topology.group("region-01").number, Flavor, ("c1",))
    change = Change(None, Address("flavor", ("c1",)), encode(fields), basis)
    fleet.operator.run(fleet.operator.program.write("region-01", CHANGE, change))
    fleet.world.run_for(5)
    flavor = fleet.admin.get(f"{COMPUTE}/flavors/c1").json["flavor"]
    assert (flavor["description"], flavor["extra_specs"]) == ("changed", {"kept": "yes"})
