"""Whether a real lab's nodes can open each other's datagrams."""

import re
import secrets
from collections import Counter


def _counts(desk):
    counts = Counter()
    for site in desk.lab.cluster["sites"]:
        for node in site["nodes"]:
            text = desk.fleet.admin.get(f"/metrics?node={node['name']}").expect(200).body.decode()
            for kind, count in re.findall(r"^skerry_datagrams_(\w+)_total\S* (\S+)", text, re.M):
                counts[site["name"], kind] += float(count)
    return counts


def every_site_takes_datagrams(desk):
    sites, before = [site["name"] for site in desk.lab.cluster["sites"]], _counts(desk)
    tenant = desk.fleet.new_tenant(f"tight-{secrets.token_hex(4)}", instances=1)
    for site in sites:
        tenant.launch(site)
    new = _counts(desk) - before
    return all(new[site, "taken"] and not new[site, "refused"] for site in sites)
