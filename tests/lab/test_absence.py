"""The parts of a load from several machines all add the same unbuilt site, at once."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from skerry.lab import absence, launch
from skerry.operator.install.register import Register

PARTS = 24


@pytest.mark.slow
def test_every_part_publishes_the_unbuilt_site(make_real_fleet, tmp_path, monkeypatch):
    lab, publish = make_real_fleet().lab, absence._publish

    async def publish_from_copies(_):
        copies = [shutil.copytree(lab.folder.fleet, tmp_path / f"part-{n}") for n in range(PARTS)]
        parts = [SimpleNamespace(folder=SimpleNamespace(fleet=copy)) for copy in copies]
        await asyncio.gather(*map(publish, parts))

    monkeypatch.setattr(absence, "_publish", publish_from_copies)
    absence.import_unbuilt_site(lab)
    for number in range(PARTS):
        with Register(tmp_path / f"part-{number}") as register:
            assert register.group(absence.UNBUILT) and not register.groups(unpublished=True)


def test_a_machine_that_only_sends_load_says_that_it_adds_no_unbuilt_site(tmp_path):
    launch.create(tmp_path / "lab", print, sites=2, hosts=1, machines=("127.0.0.2", "127.0.0.3"))
    said = []
    with absence.sites_missing(tmp_path / "lab", False, "site-002", said.append) as cut:
        assert cut == "site-002"
    assert absence.UNBUILT in said[0]
