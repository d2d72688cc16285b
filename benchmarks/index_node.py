"""The index node of `index_peak`, set up as a region's process is: index_node FOLDER NAME."""

import asyncio
import gc
import sys
from pathlib import Path

import msgspec
import uvloop

from experiments.listing.stand_ins import TOKENS
from skerry.api.compute.server_rows import INDEX_STYLES
from skerry.listing import RegionListing
from skerry.listing.polling.voters import Voter
from skerry.mapper import Homes
from skerry.net.mesh import Mesh
from skerry.net.rpc import Rpc
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group, Topology
from skerry.node.process import allow_many_files
from skerry.node.tuning import keep_on_huge_pages, tune_memory
from skerry.runtime import real_runtime
from skerry.runtime.charges import start_sampling
from skerry.runtime.disk import DirectoryDisk


def network_in(folder, name):
    keys = folder / name.replace("/", ".")
    return TlsNetwork(folder / "authority", keys, keys)


async def serve(folder, name):
    topology = Topology(msgspec.msgpack.decode((folder / "map").read_bytes(), type=list[Group]))
    runtime, Mesh.peers = real_runtime(), []
    rpc = Rpc(runtime, network_in(folder, name), topology)
    (folder / "data").mkdir()
    disk, voter = DirectoryDisk(folder / "data"), Voter(rpc, lambda: True)
    listing = RegionListing(Homes(rpc, None), TOKENS, voter, disk, INDEX_STYLES)
    await rpc.listen(topology.member(name).lan)
    runtime.spawn(keep_on_huge_pages(runtime), "use huge pages")
    start_sampling(runtime.charges)
    gc.freeze()
    while not listing.collection.is_ready or len(listing.collection.lateness.lacking()) > 1:
        await asyncio.sleep(0.1)
    (folder / "ready").touch()
    await asyncio.Event().wait()


if __name__ == "__main__":
    allow_many_files()
    tune_memory()
    uvloop.run(serve(Path(sys.argv[1]), sys.argv[2]))
