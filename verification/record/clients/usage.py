"""A client that reads usage reports."""

import time
import urllib.parse
from datetime import UTC, datetime

from verification.record.clients.things import ThingClient


def stamp(wall):
    return datetime.fromtimestamp(wall, UTC).strftime("%Y-%m-%dT%H:%M:%S")


def seconds(text):
    return text and datetime.fromisoformat(text.rstrip("Z")).replace(tzinfo=UTC).timestamp()


def usage_report(client: ThingClient, who: str, start, end: float, **query):
    def digest(reply):
        u = reply["tenant_usage"]
        return dict(
            totals=[
                u.get(k, 0) * 3600
                for k in ("total_hours", "total_vcpus_usage", "total_memory_mb_usage")
            ],
            more="tenant_usage_links" in reply,
            lines=[
                [
                    s["instance_id"],
                    s["flavor"],
                    seconds(s["started_at"]),
                    seconds(s["ended_at"]),
                    s["state"],
                    s["hours"] * 3600,
                ]
                for s in u.get("server_usages", ())
            ],
        )

    path = (
        f"/compute/v2.1/os-simple-tenant-usage/{client.load.projects[who]}?"
        + urllib.parse.urlencode(dict(start=stamp(start), end=stamp(end), **query))
    )
    return client.call(
        "usage",
        "get",
        who,
        client.load.entry(query.get("availability_zone")),
        "GET",
        path,
        digest=digest,
        start=start,
        end=end,
        query=query,
    )


async def read_usage(client: ThingClient) -> None:
    await client.pause(0.7)
    rng = client.rng
    start = client.rng.randrange(client.began // 10, int(time.time()) // 10 + 1) * 10
    start = rng.choice([start, int(time.time()) // 10 * 10])
    query = rng.choice(
        [
            {},
            {"freshness": "true"},
            {"complete": "true"},
            {"availability_zone": rng.choice(client.load.sites)},
        ]
    )
    await usage_report(
        client,
        rng.choice(["wide", "wide", "quiet", "tight"] + ["hot"] * bool(client.load.hot)),
        start,
        start + 10,
        **query,
    )
