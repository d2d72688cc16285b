"""A large fleet is never whole, so a load runs beside two further sites that it does not use.

One is cut off throughout, and the other is imported but never built. The lab keeps both, and the
next load finds them there.
"""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from skerry.lab.control import Lab
from skerry.lab.plan import Plan
from skerry.lab.settings import MAX_SITES_ON_ONE_MACHINE
from skerry.operator.connection import operate
from skerry.runtime.errors import Conflict, Invalid

UNBUILT = "site-unbuilt"
MAX_CONFLICTS = 100


@contextlib.contextmanager
def sites_missing(
    directory: Path, whole: bool, cut_by_hand: str | None, say: Callable[[str], None]
) -> Iterator[str]:
    """Yields the name of the site that is cut, or "" if none is."""
    if whole and cut_by_hand is not None:
        raise Invalid("A --whole fleet has no site that is --cut.")
    if whole:
        yield ""
        return
    lab = Lab(directory)
    sites = [site["name"] for site in lab.cluster["sites"]]
    plan = Plan.load(lab.folder)
    if cut_by_hand is not None and (cut_by_hand not in sites or len(sites) == 1):
        raise Invalid(f"--cut takes one of several sites, which are {sites[0]} to {sites[-1]}.")
    if plan.settings.machines and plan.relays and not lab.is_running:
        say(f"This machine has no relay, so it leaves {UNBUILT} to one of the lab's own to add.")
    else:
        import_unbuilt_site(lab)
    if cut_by_hand is not None:
        lab.folder.spare_site.write_text(cut_by_hand)
        yield cut_by_hand
        return
    if plan.settings.machines:
        say("No site is cut. In a lab over several machines, cut one yourself and give --cut.")
        yield ""
        return
    if not lab.folder.spare_site.exists():
        _command(lab, "lab", "grow", "--sites=1", f"--dir={lab.folder.path}")
        lab.folder.spare_site.write_text(lab.cluster["sites"][-1]["name"])
    spare = lab.folder.spare_site.read_text()
    lab.cut(spare)
    try:
        yield spare
    finally:
        if lab.is_running:
            lab.heal(spare)


def import_unbuilt_site(lab: Lab) -> None:
    """It lies beside the first site, at addresses of the lab's own on which nothing listens."""
    plan = Plan.load(lab.folder)
    beside, block = plan.sites[0], plan.block
    place = f"{UNBUILT},{beside.region},{beside.position[0]},{beside.position[1]}"
    rows = ["site,region,x_ms,y_ms,kind,name,address"]
    last = max(MAX_SITES_ON_ONE_MACHINE, len(plan.sites))
    rows += [f"{place},node,node-{n},{block.ip(last + n)}:{block.first_port}" for n in (1, 2, 3)]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as inventory:
        print(*rows, sep="\n", file=inventory, flush=True)
        _command(lab, "fleet", "import", f"--fleet={lab.folder.fleet}", inventory.name)
    asyncio.run(_publish(lab))


async def _publish(lab: Lab) -> None:
    # The parts of a load from several machines each import the same site into their own copy.
    # Each write that beats this one is another part's only one.
    async with operate(lab.folder.fleet, even_if_old=True) as operator:
        for _ in range(MAX_CONFLICTS):
            with contextlib.suppress(Conflict):
                await operator.publish()
                return
        await operator.publish()


def _command(lab: Lab, *arguments: str) -> None:
    """Run by the Skerry that runs the lab, which may be another release than sends the load."""
    python = sys.executable
    if lab.is_running:
        python = psutil.Process(lab.cluster["supervisor"]["pid"]).cmdline()[0]
    done = subprocess.run(
        [python, "-P", "-m", "skerry", *arguments], capture_output=True, text=True
    )
    if done.returncode:
        raise Conflict(f"`skerry {' '.join(arguments[:2])}` failed: {done.stderr.strip()}")
