import json

import pytest

from skerry.lab.bench import breakdown
from skerry.lab.bench.books import Books
from skerry.lab.bench.calls import OWN_SITE_LAUNCH
from skerry.lab.bench.client import Answer
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.report import Result
from skerry.lab.bench.traces import Amount
from skerry.lab.bench.workload import Tenant


def test_a_launchs_parts_add_up_to_its_time():
    timing = {b"server-timing": b"forward;dur=1.0, rights;dur=30.0, commit;dur=2.0"}
    parts = breakdown.Parts.of(Answer(202, timing, b"", 0.110), 0.0, 0.001, 0.100, 0.150)
    assert parts == pytest.approx((1, 99, 10, 7, 1, 2, 30))


def test_the_parts_of_a_run_add_up_to_who_had_the_slowest_launches():
    def part(tenant, site, count, parts):
        figures = Figures()
        for _ in range(count):
            figures.add(OWN_SITE_LAUNCH, sum(parts))
            breakdown.note(figures, sum(parts), breakdown.Parts(*parts), tenant, site, 1)
        return json.dumps(Result(1, 10, 2, figures, {}, {}, {}).as_json()).encode()

    quick = part("small", "oslo", 980, (0, 0, 0, 1, 1, 2, 0))
    slow = part("giant", "bergen", 20, (0, 0, 0, 1, 1, 2, 300))
    lines = [" ".join(line.split()) for line in Result.combined([quick, slow]).lines()]
    assert "typical 4.0 0.0 0.0 0.0 1.0 1.0 2.0 0.0" in lines
    assert "slowest 1% 304.0 0.0 0.0 0.0 1.0 1.0 2.0 300.0" in lines
    assert "100% by giant, with 2.0% of all launches: rights 100%" in lines
    assert "100% at bergen, with 2.0% of all launches: rights 100%" in lines


def test_the_slices_of_a_tenant_judge_its_quota_together():
    tenant, half = Tenant(0, 1.0, 0, False, [0], [1.0], [], 10, 10), Amount(1, 6, 1)
    one, other = (Books(each, "project", "token") for each in tenant.sliced(2))
    assert one.had_room(one.ask(half)) and not other.had_room(other.ask(half))
    assert one.charge(half) is None and "past its quota" in other.charge(half)
