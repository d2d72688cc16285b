"""Making the tracker forget a guest's connections."""

import logging
from contextlib import suppress

from pyroute2 import NetlinkError, NFCTSocket
from pyroute2.netlink.nfnetlink.nfctsocket import NFCTAttrTuple

log = logging.getLogger(__name__)


def forget(address: str, zone: int) -> None:
    """They have gone on elsewhere, so it would drop their packets as out of their windows."""
    try:
        with NFCTSocket() as tracker:
            for end in ("saddr", "daddr"):
                for entry in list(tracker.dump(tuple_orig=NFCTAttrTuple(**{end: address}))):
                    ends = NFCTAttrTuple.from_netlink(2, entry.get_attr("CTA_TUPLE_ORIG"))
                    if entry.get_attr("CTA_ZONE") == zone and getattr(ends, end) == address:
                        with suppress(NetlinkError):  # It has ended meanwhile.
                            tracker.entry("del", tuple_orig=ends, zone=zone)
    except NetlinkError as error:
        log.warning("%s keeps its connections; load nf_conntrack_netlink: %s", address, error)
