"""Splits a small lab's index, by importing a large fleet that is never built."""

import json
import sqlite3
import time
from contextlib import closing

from verification.record.lab import Lab, need, run_command

PARTS, REGIONS, SITES_PER_REGION = 3, 21, 24
SETTLE_S = 10


def unbuilt_rows(region: int, site: int) -> list[str]:
    place = f"far-{region}-{site},far-region-{region},{300 + 70 * region},{site}"
    address = f"127.254.{region}.{site + 1}"
    rows = [
        f"{place},node,node-{n},{address}:{7400 + n},http://{address}:{8774 + n}" for n in (1, 2, 3)
    ]
    if site < 3:
        rows.append(f"{place},{'index' if site else 'region'} node,node-{site},{address}:7400,")
    return rows


def split_index(lab: Lab) -> None:
    """The lab needs a network of its own, as its nodes will call those addresses."""
    need(len(lab.cluster()["regions"]) == PARTS, f"a split index needs --regions {PARTS}")
    rows = ["site,region,x_ms,y_ms,kind,name,address,api"]
    for region in range(REGIONS):
        for site in range(SITES_PER_REGION):
            rows += unbuilt_rows(region, site)
    inventory, fleet = lab.dir.parent / "unbuilt.csv", lab.dir / "fleet"
    inventory.write_text("\n".join(rows) + "\n")
    run_command(lab.skerry, "fleet", "import", inventory, "--fleet", fleet)
    run_command(lab.skerry, "fleet", "publish", "--fleet", fleet)
    time.sleep(SETTLE_S)


def keepers_of_parts(lab: Lab) -> list[str]:
    """The lab's regions, in the order of their parts. No command shows that."""
    with closing(sqlite3.connect(lab.dir / "fleet" / "register.db")) as register:
        groups = [json.loads(body) for (body,) in register.execute("SELECT body FROM groups")]
    parts = dict(pair for group in groups for pair in group.get("index_parts", ()))
    return sorted((region["name"] for region in lab.cluster()["regions"]), key=parts.__getitem__)


def is_about_unbuilt(diagnosis: str) -> bool:
    """Whether the doctor's only complaint is that it cannot check the unbuilt regions."""
    troubles = json.loads(diagnosis or "{}").get("troubles", ())
    return {(each["kind"], each["subject"][:4]) for each in troubles} == {("unchecked", "far-")}
