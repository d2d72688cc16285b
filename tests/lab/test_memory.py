from concurrent.futures import ThreadPoolExecutor

import psutil

from skerry.identity.passwords import MAX_WAITING_PER_ACCOUNT

ONE_HASH_BYTES = 16 << 20


def test_a_node_keeps_no_memory_from_hashing_passwords(real_fleet):
    node = real_fleet.node("site-002/node-2")
    client, process = real_fleet.admin.at(node["api"]), psutil.Process(node["pid"])

    def guess(number):
        user = {"name": "demo", "domain": {"id": "default"}, "password": f"wrong {number}"}
        auth = {"identity": {"methods": ["password"], "password": {"user": user}}}
        client.send("POST", "/identity/v3/auth/tokens", {"auth": auth}).expect(401)

    before = process.memory_info().rss
    with ThreadPoolExecutor(MAX_WAITING_PER_ACCOUNT) as guessers:
        list(guessers.map(guess, range(8)))
    assert process.memory_info().rss - before < ONE_HASH_BYTES / 2
