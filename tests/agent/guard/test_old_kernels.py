"""A host whose kernel lacks what 0.7.0 did not need."""

import errno
from unittest.mock import MagicMock

from pyroute2 import NetlinkError

from skerry.agent.guard import routers


def test_a_kernel_that_cannot_forget_connections_stops_no_router(monkeypatch, caplog):
    tracker = MagicMock()
    tracker.__enter__.return_value.flush.side_effect = NetlinkError(errno.EINVAL)
    monkeypatch.setattr(routers, "NFCTSocket", lambda: tracker)
    routers._forget_connections({"192.0.2.5"})
    assert "nf_conntrack_netlink" in caplog.text
