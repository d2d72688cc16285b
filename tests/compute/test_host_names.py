"""A host's name cannot make its agent speak for other hosts."""

import pytest

from skerry.compute.agents.sessions import speaks_for
from skerry.net.topology import Identity
from skerry.operator.install.spreadsheet import read_inventory
from skerry.runtime.errors import Invalid


@pytest.mark.parametrize("name", ["oslo/rack-a", "oslo/agent"])
def test_an_inventory_with_a_slash_in_a_hosts_name_is_refused(tmp_path, name):
    path = tmp_path / "hosts.csv"
    path.write_text(f"site,region,kind,name,vcpus,ram_mb,disk_gb\noslo,north,host,{name},8,8192,9")
    with pytest.raises(Invalid, match=f"line 2: '{name}' is not a name"):
        read_inventory(path)


def test_a_host_that_was_enrolled_with_such_a_name_speaks_only_for_itself():
    peer = Identity("agent", "oslo", "oslo/rack-a")
    assert speaks_for(peer, frozenset([peer.name]))
    assert not speaks_for(peer, frozenset(["oslo-host-01"]))
