"""Wires a region node that has no index."""

from skerry.listing.polling.notices import NoticeBoard
from skerry.net.rpc import Rpc


class Witness:
    def __init__(self, rpc: Rpc) -> None:
        if (member := rpc.topology.member(rpc.name)) and not member.keeps_index:
            NoticeBoard(rpc)
