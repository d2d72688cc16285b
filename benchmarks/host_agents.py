"""Runs an agent for each of some of a lab site's hosts, each with its own link and session.

    python benchmarks/host_agents.py AGENT_CONFIG PART PARTS

`hot_site.py` starts it with the interpreter of the version that it measures. It ends with stdin.
"""

import asyncio
import gc
import sys
from pathlib import Path

import uvloop

from skerry.agent.agent import Agent
from skerry.agent.fake import FakeHypervisor
from skerry.net.rpc import Rpc
from skerry.node.care.fleet_map import load_topology
from skerry.node.config import AgentConfig, load_config
from skerry.node.process import allow_many_files, open_network
from skerry.node.tuning import tune_memory
from skerry.runtime import real_runtime


async def main(config, part, parts):
    runtime, topology = real_runtime(), load_topology(config)
    for host in config.hosts[part::parts]:
        rpc = Rpc(runtime, open_network(config.tls), topology)
        await Agent(rpc, FakeHypervisor([host], None, config.faults)).attached.wait()
    gc.freeze()
    print("attached", flush=True)
    await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    allow_many_files()
    tune_memory()
    uvloop.run(main(load_config(Path(sys.argv[1]), AgentConfig), *map(int, sys.argv[2:])))
