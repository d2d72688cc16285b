"""`skerry bench` on a real lab, with every VM homed at the lab's most central site.

Calls still enter where they would have, so "at its own site" names the same calls in both designs.
"""

from types import SimpleNamespace
from unittest.mock import patch

from experiments.central.compare import best_centre
from skerry.cli.bench import bench
from skerry.lab.bench import run
from skerry.lab.bench.fleet import Fleet


class CentralFleet(Fleet):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        centre, _ = best_centre([SimpleNamespace(**site) for site in self.sites])
        self.sites = [site | {"name": centre} for site in self.sites]


if __name__ == "__main__":
    with patch.object(run, "Fleet", CentralFleet):
        bench()
