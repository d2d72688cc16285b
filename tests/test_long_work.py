import asyncio

from skerry.net.topology import Identity
from skerry.runtime.long_work import LongWork


class Machine:
    """Its clock also counts the work that it is told of."""

    def __init__(self, world):
        self.world, self.worked_s, self.log = world, 0.0, []
        self.process = world.add(Identity("operator", "", "node")).start()
        self.long_work = LongWork(lambda: world.now + self.worked_s)

    def job(self, owner, name, steps):
        def step(_):
            self.worked_s += 0.0011
            self.log.append(name)

        return self.process.begin(self.long_work.collect(owner, map(step, range(steps))))

    async def heavy(self):
        async with self.long_work.turn("flood", 10):
            self.worked_s += 0.03
            self.log.append("H")


def test_owners_take_turns_and_the_jobs_of_one_run_in_order(world):
    machine = Machine(world)
    jobs = [machine.job(*each, 4) for each in (("one", "a"), ("one", "b"), ("two", "c"))]
    assert [job.result() for job in jobs] == [[], [], []]
    assert "".join(machine.log) == "abc" + "acacac" + "bbb"


def test_the_rest_after_a_heavy_step_holds_back_only_the_next_heavy_one(world):
    machine = Machine(world)

    async def flood():
        await asyncio.gather(machine.heavy(), machine.heavy())

    steps = machine.process.begin(flood())
    world.run_until(lambda: machine.log)
    machine.job("other", "a", 20).result()
    steps.result()
    assert "".join(machine.log) == "H" + "a" * 20 + "H"
