"""Clients that list servers, and that keep a mirror of them by polls."""

import asyncio
import urllib.parse
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime

from verification.record.clients.load import Load


async def list_servers(load: Load, who: str, node: str, op="list", limit=1000, **query):
    """Follows every next link. Returns the pages, or None."""
    path = "/servers/detail?" + urllib.parse.urlencode(
        {"freshness": "true", "limit": limit, **query}
    )
    pages = []
    number = next(load.count)
    for page in range(200):
        call = await load.call(op, who, node, "GET", path, listing=number, page=page, query=query)
        if call["status"] != 200:
            return None, call
        pages.append(call)
        link = next(
            (x["href"] for x in call["reply"].get("servers_links", ()) if x["rel"] == "next"), None
        )
        if link is None:
            load.note(op="listed", listing=number)
            return pages, call
        path = "?".join(urllib.parse.urlsplit(link)[2:4])
        node = load.entry() if op == "list" and load.rng.random() < 0.2 else node
    return None, call


async def poller(load: Load, who: str, every, roams, zone=None) -> None:
    """As listings.md tells it: from 5 s before it sent its last good poll, and afresh after a
    400."""
    me, since, site = next(load.count), None, zone or load.rng.choice(load.sites)
    where = {"availability_zone": zone} if zone else {"all_tenants": 1} if who == "admin" else {}
    while not load.stop_watching:
        node = load.entry(zone, 0.5) if roams else load.node_at(site)
        query = (
            {}
            if since is None
            else {
                "changes-since": datetime.fromtimestamp(since, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
            }
        )
        pages, last = await list_servers(
            load,
            who,
            node,
            "poll",
            load.rng.choice([1000, 1000, 100 if who == "admin" else 10]),
            **query,
            **where,
        )
        if pages and (since is not None or not any(p["named"] for p in pages)):
            first = pages[0]
            load.note(
                op="polled",
                poller=me,
                who=who,
                listing=first["listing"],
                afresh=since is None,
                zone=zone,
            )
            since = int(
                parsedate_to_datetime(first["headers"]["date"]).timestamp()
                - (first["t1"] - first["t0"])
                - 5
            )
        elif last["status"] == 400:
            since = None
        await asyncio.sleep(min(every, 3) if load.stop else every * (0.5 + load.rng.random()))
