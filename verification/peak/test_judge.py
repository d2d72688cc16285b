"""A made-up run passes, and each doctored copy of it fails the check that it should."""

import msgspec
import pytest
import zstandard

from skerry.lab.chaos.checks.hosts import Guest
from skerry.lab.chaos.history import (
    NEVER,
    Change,
    Episode,
    Host,
    Launch,
    Limit,
    Outage,
    Part,
    Read,
    Run,
    Site,
)
from verification.peak.causes import Causes
from verification.peak.digest import Digest, digest_part, knowing_faults
from verification.peak.inflict import Log, load_logs
from verification.peak.judge import judge

# The machine's history begins this long before the schedule does.
START, EARLY_S = 1000.0, 40.0
STRUCK_S, HEALED_S = 20.0, 100.0


def call(kind, sent_s, status, took_s=0.01, **fields):
    times = {"sent": EARLY_S + sent_s, "answered": EARLY_S + sent_s + took_s}
    return kind(**{"tenant": 0, "site": 0, "node": 1, "status": status, **times, **fields})


def guest(power, id="vm", cores=1):
    return Guest("applied", 1_001_000, "host", id, "project", power, (cores, 1, 1))


class Story:
    def __init__(self):
        leader = ("site-1/node-0", START + STRUCK_S, START + STRUCK_S + 5)
        outages = [
            Outage(leader[0], "kill", *leader[1:]),
            Outage("site-2", "cut", START + 40, START + HEALED_S),
        ]
        self.log = Log(0, 1, START, 300, 2, outages, [Episode("kill_leader", *leader)])
        self.write = call(Change, STRUCK_S + 0.1, 200, 0.3, server="vm", home=0, action="mark")
        self.reads = [call(Read, HEALED_S + 11, 200, label="none")]
        self.guests = [guest("running"), guest("absent")]
        self.parts = self.copies = 1
        self.more = []

    def judge(self, folder):
        sites = [
            Site(name, [f"{name}/node-{n}" for n in range(3)], [Host("host", 4, 16384, 40)])
            for name in ("site-1", "site-2")
        ]
        run = Run(seed=0, began_wall_s=START - EARLY_S, sites=sites, regions={}, parts=1)
        run.knows_faults, run.projects = False, {"project": 0}
        run.paced = EARLY_S, EARLY_S + 600
        limit = call(Limit, 0, 200, instances=9, cores=2)
        launch = call(Launch, 1, 202, server="vm", home=0, label="vm-0", cores=1)
        part = Part([limit, launch, self.write, *self.more], [], self.reads)
        self.log.save(folder / "faults-0.json")
        logs = load_logs(folder)
        digest_part(run, part, logs).save(folder / "digest")
        record = zstandard.compress(msgspec.json.Encoder().encode_lines(self.guests))
        (folder / "site-1.jsonl.zst").write_bytes(record)
        (folder / "site-2.jsonl.zst").write_bytes(zstandard.compress(b""))
        digests = [Digest.load(folder / "digest")] * self.copies
        return judge(digests, logs, folder, self.parts).findings


def test_the_true_story_passes(tmp_path):
    findings = Story().judge(tmp_path)
    assert not findings.broken
    assert findings.checked["resumption"] == 1


@pytest.mark.parametrize(("nodes", "broken"), [([0], {"service": 1}), ([0, 2], {})])
def test_only_a_power_loss_that_takes_a_majority_excuses_a_503(tmp_path, nodes, broken):
    story, when = Story(), (START + 400, START + 410)
    story.reads.append(call(Read, 401, 503, home=0))
    story.log.power_losses = [Outage(f"site-1/node-{n}", "kill", *when) for n in nodes]
    assert story.judge(tmp_path).broken == broken


@pytest.mark.parametrize(
    ("refused", "cause"),
    [
        (call(Read, -1, 429), "429 in the fill"),
        (call(Read, 21, 429, node=0), "The node at which it entered"),
        (call(Read, 21, 429, poller="p"), "429 to polls under the load"),
        (call(Read, 50, 503, home=1), "The call's own site, or its server's, was cut"),
        (call(Read, 50, 503, message="site-2 is silent."), "It named another site that was cut"),
        (call(Read, 111, 503, message="site-2 is silent."), "Other"),
        (call(Read, 21, 503, home=0), "Other"),
    ],
)
def test_a_refusal_is_put_down_only_to_a_fault_that_touched_it(tmp_path, refused, cause):
    story = Story()
    story.reads = [refused]
    story.judge(tmp_path)
    digest = Digest.load(tmp_path / "digest")
    causes = Causes(knowing_faults(digest.run, [story.log]))
    assert causes.of(digest.refusals[0]).startswith(cause)


@pytest.mark.parametrize(("age_s", "broken"), [(59, {"answers": 1}), (61, {})])
def test_only_an_old_poll_may_get_400(tmp_path, age_s, broken):
    story = Story()
    story.reads.append(call(Read, 200, 400, poller="p", since=EARLY_S + 200 - age_s))
    assert story.judge(tmp_path).broken == broken


DOCTORED = {
    "a 429 as the load begins": ("service", lambda s: s.reads.insert(0, call(Read, 1, 429))),
    "a 409 with room": (
        "no room",
        lambda s: s.more.append(call(Launch, 2, 409, home=0, label="vm-1", cores=1)),
    ),
    "a 503 with a majority": ("service", lambda s: s.reads.insert(0, call(Read, 21, 503, home=0))),
    "a poll that misses a launch": (
        "polls",
        lambda s: s.reads.append(call(Read, 200, 200, poller="p", since=EARLY_S - 10)),
    ),
    "a late answer": ("answers", lambda s: s.reads.append(call(Read, 200, 200, 10.1, label="a"))),
    "slow to resume": ("resumption", lambda s: setattr(s.write, "answered", EARLY_S + 21.1)),
    "stale after the heal": ("service", lambda s: s.reads[0].unavailable.append(1)),
    "an overfull host": ("hosts", lambda s: s.guests.insert(0, guest("running", cores=5))),
    "guests past the quota": ("quota", lambda s: s.guests.insert(0, guest("running", cores=3))),
    "a guest with no launch": ("refusals", lambda s: s.guests.append(guest("running", "other"))),
    "a guest left behind": ("leaks", lambda s: s.guests.pop()),
    "a node that did not mend": ("progress", lambda s: s.log.failures.append("recovering")),
    "no listing after the heal": ("progress", lambda s: s.reads.clear()),
    "a cut that never healed": ("progress", lambda s: setattr(s.log.outages[1], "ended", NEVER)),
    "a missing digest": ("progress", lambda s: setattr(s, "parts", 2)),
    "a digest in place of another": ("progress", lambda s: vars(s).update(parts=2, copies=2)),
    "no log of the last machine": ("progress", lambda s: setattr(s.log, "machines", 2)),
    "a majority struck": (
        "progress",
        lambda s: s.log.outages.append(Outage("site-1/node-2", "kill", START + 21, START + 22)),
    ),
}


@pytest.mark.parametrize(("promise", "doctor"), DOCTORED.values(), ids=DOCTORED)
def test_a_doctored_story_fails(tmp_path, promise, doctor):
    doctor(story := Story())
    assert story.judge(tmp_path).broken[promise]
