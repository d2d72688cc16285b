import asyncio
from itertools import pairwise

import pytest

from skerry.net.topology import Identity
from skerry.runtime.errors import Unavailable
from skerry.runtime.repeating import Then, repeat


class Job:
    """Its steps return or raise the given outcomes in turn, and then return None."""

    def __init__(self, world, *outcomes, **options):
        self.world, self.outcomes, self.times = world, list(outcomes), []
        self.process = world.add(Identity("operator", "", "node")).start()
        self.call = self.process.begin(repeat(self.process.runtime, "job", self.step, **options))

    async def step(self):
        self.times.append(self.world.now)
        outcome = self.outcomes.pop(0) if self.outcomes else None
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def gaps(self):
        return [later - earlier for earlier, later in pairwise(self.times)]

    def set(self, event):
        async def run():
            event.set()

        self.process.run(run())


def test_it_rests_between_steps_unless_one_has_more_to_do_or_stops(world):
    job = Job(world, None, Then.AGAIN, None, Then.STOP, every_s=5)
    world.run_for(60)
    assert job.gaps() == pytest.approx([5, 0, 5], abs=0.1)
    assert job.call.done


def test_with_nothing_to_wait_for_it_ends_at_its_first_success(world):
    job = Job(world, Unavailable("No."), Unavailable("No."))
    world.run_for(60)
    assert len(job.times) == 3 and job.call.done
    assert not job.process.runtime.failed_jobs.messages()


def test_pauses_after_failures_double_and_no_waking_shortens_them(world):
    wake, refusals = asyncio.Event(), [Unavailable("No.")] * 5
    job = Job(world, *refusals, Then.AGAIN, refusals[0], Then.STOP, wake=wake, retry_s=(1, 8))
    for _ in range(500):
        job.set(wake)
        world.run_for(0.1)
    for gap, pause in zip(job.gaps(), [1, 2, 4, 8, 8, 0, 1], strict=True):
        assert 0.49 * pause <= gap <= 1.51 * pause + 0.01


def test_waking_ends_a_rest(world):
    job = Job(world, wake=(wake := asyncio.Event()), every_s=30)
    world.run_for(2)
    job.set(wake)
    world.run_for(31)
    assert job.gaps() == pytest.approx([2, 30], abs=0.1)


def test_the_doctor_hears_of_a_bug_and_the_step_is_tried_again(world, monkeypatch):
    job = Job(world, KeyError("a tenant's text"))
    monkeypatch.setattr(job.process.runtime, "report_bug", lambda *_: None)
    world.run_for(5)
    assert len(job.times) == 2
    assert job.process.runtime.failed_jobs.messages() == (
        'The job "job" failed with KeyError, and is tried again.',
    )
