"""The parts of a load from several machines all add the same unbuilt site, at once."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from skerry.lab import absence
from skerry.lab.plan import Plan
from skerry.node.install.register import Register

PARTS = 24


@pytest.mark.slow
def test_every_part_publishes_the_unbuilt_site(make_real_fleet, tmp_path, monkeypatch):
    lab, publish = make_real_fleet().lab, absence._publish

    async def publish_from_copies(_):
        copies = [shutil.copytree(lab.folder.fleet, tmp_path / f"part-{n}") for n in range(PARTS)]
        parts = [SimpleNamespace(folder=SimpleNamespace(fleet=copy)) for copy in copies]
        await asyncio.gather(*map(publish, parts))

    monkeypatch.setattr(absence, "_publish", publish_from_copies)
    absence._import_unbuilt_site(lab, Plan.load(lab.folder))
    for number in range(PARTS):
        with Register(tmp_path / f"part-{number}") as register:
            assert register.group(absence.UNBUILT) and not register.groups(unpublished=True)
