import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from skerry.lab.crowd import crowd

FLOOD_S, SETTLED_AFTER_S, MOST_SHARE = 5.0, 1.0, 0.9


@pytest.mark.slow
def test_a_flood_of_a_public_route_leaves_a_real_node_room(make_real_fleet):
    fleet = make_real_fleet(sites=1)
    tenant, leader = fleet.new_tenant("neighbour"), fleet.leader("site-001")
    server_id, process = tenant.boot(leader), psutil.Process(fleet.node(leader)["pid"])
    # With one core it starts no worker, so only pacing can leave the room.
    process.cpu_affinity([max(os.sched_getaffinity(0))])
    readings = []
    with ThreadPoolExecutor(1) as pool:
        flood = pool.submit(asyncio.run, crowd(fleet.api(leader), FLOOD_S, path="/image/versions"))
        while not flood.done():
            readings.append((time.monotonic(), sum(process.cpu_times()[:2])))
            assert tenant.statuses(leader) == {server_id: "ACTIVE"}
            time.sleep(0.1)
        flood.result()
    first, *_, last = (each for each in readings if each[0] > readings[0][0] + SETTLED_AFTER_S)
    share = (last[1] - first[1]) / (last[0] - first[0])
    print(f"It used {share:.0%} of its core.")
    assert 0.05 < share < MOST_SHARE
