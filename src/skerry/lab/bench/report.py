"""A run's result, for people and for scripts."""

from dataclasses import dataclass, field
from statistics import fmean
from typing import Any

import msgspec

from skerry.lab.bench import breakdown, machines
from skerry.lab.bench.calls import OWN_SITE_LAUNCH, WAITED_FOR_RIGHTS
from skerry.lab.bench.figures import SLOW_LAUNCH_MS, Figures
from skerry.lab.bench.headlines import KIND, columns, headlines, shown, table
from skerry.lab.bench.machines import MachineUse
from skerry.lab.bench.usage import FLEET_ROLES
from skerry.runtime.errors import Invalid

PERCENTS = (50, 95, 99, 99.9, 100)
# Own-site launches, split finely. Only the JSON form has them.
_FINE = ("second ", "period ", KIND, breakdown.BY_TENANT, breakdown.BY_SITE)


@dataclass(frozen=True)
class Result:
    seed: int
    seconds: float
    sites: int
    figures: Figures
    cores: dict[str, float]
    memory_mb: dict[str, float]
    step_seconds: dict[str, float]
    # The Unix time at which the timing began.
    began_at: float = 0.0
    machines: list[MachineUse] = field(default_factory=list)

    @property
    def wrong(self) -> int:
        return self.figures.counts["wrong"]

    @property
    def fleet_cores(self) -> float:
        return sum(self.cores.get(role, 0) for role in FLEET_ROLES)

    @property
    def launch_percents(self) -> dict[str, float]:
        """Of the launches at their own site."""
        figures = self.figures
        counts = {
            "waited for rights": figures.size(WAITED_FOR_RIGHTS),
            f"took over {SLOW_LAUNCH_MS} ms": figures.size_over(OWN_SITE_LAUNCH, SLOW_LAUNCH_MS),
        }
        total = figures.size(OWN_SITE_LAUNCH) or 1
        return {what: 100 * count / total for what, count in counts.items()}

    @classmethod
    def combined(cls, parts: list[bytes]) -> "Result":
        """One result from the JSON of a run's parts, each made on a machine of its own."""
        try:
            stored = [msgspec.json.decode(part) for part in parts]
            figures, first = Figures(), stored[0]
            for part in stored:
                figures.merge(Figures.from_json(part["figures"]))
            cores, memory_mb, steps = (
                {name: how([p[key][name] for p in stored if name in p[key]]) for name in first[key]}
                for key, how in (("cores", sum), ("memory_mb", fmean), ("step_seconds", max))
            )
            shape = first["seed"], first["seconds"], first["sites"]
            used = [each for part in stored for each in part["machines"]]
            more = first["began_at"], msgspec.convert(used, list[MachineUse])
        except (msgspec.DecodeError, LookupError, TypeError) as error:
            raise Invalid(f"A file is not from `skerry bench --json`: {error!r}") from None
        return cls(*shape, figures, cores, memory_mb, steps, *more)

    def as_json(self) -> dict[str, Any]:
        figures = self.figures
        series = {
            name: {"count": figures.size(name)}
            | {
                f"p{percent}": round(figures.percentile_ms(name, percent), 2)
                for percent in PERCENTS
            }
            for name in list(figures.durations)
        }
        derived = {"series": series, "launch_percents": self.launch_percents}
        kinds = {"kinds": headlines(figures), "fleet_cores": self.fleet_cores}
        used = {"machines": msgspec.to_builtins(self.machines)}
        return vars(self) | kinds | used | {"figures": vars(figures) | derived}

    def lines(self) -> list[str]:
        figures = self.figures
        names = sorted(name for name in figures.durations if not name.startswith(_FINE))
        parts = [name for name in names if name.startswith(" ")]
        rest = [name for name in names if name not in parts and name != OWN_SITE_LAUNCH]
        heads = "".join(f"{head:>9}" for head in ("p50", "p95", "p99", "p99.9", "max"))
        width = max(map(len, [OWN_SITE_LAUNCH, *names]))
        lines = ["", f"{'milliseconds':<{width}}{'per s':>9}{heads}"]
        for name in (OWN_SITE_LAUNCH, *parts, *rest):
            cells = "".join(f"{figures.percentile_ms(name, percent):9.1f}" for percent in PERCENTS)
            lines.append(f"{name:<{width}}{figures.size(name) / self.seconds:9.1f}{cells}")
        counts = {k: count for k, count in figures.counts.items() if not k.startswith(_FINE)}
        lines += ["", *(f"{name}: {count:,}" for name, count in sorted(counts.items()))]
        lines += [f"for example, {kind}: {text}" for kind, text in figures.error_examples.items()]
        lines += [f"WRONG: {example}" for example in figures.wrong_examples]
        lines.append("% of launches at their own site: " + _listed(self.launch_percents, ".2f"))
        lines.append("seconds: " + _listed(self.step_seconds, ".0f"))
        lines.append("mean resident MB: " + _listed(self.memory_mb, ".0f"))
        lines.append("cores: " + _listed(self.cores, ".2f"))
        lines += ["", *self._where_the_time_goes(), "", *machines.table(self.machines)]
        lines += ["", *table(headlines(figures)), ""]
        lines.append(
            f"{self.sites} sites, seed {self.seed}, {self.wrong} wrong answers, "
            f"{self.fleet_cores:.2f} cores, "
            f"launch p99 {figures.percentile_ms(OWN_SITE_LAUNCH, 99):.1f} ms"
        )
        return lines

    def _where_the_time_goes(self) -> list[str]:
        figures = self.figures
        if not figures.parts:
            return []
        in_turn = (shown(round(ms, 1)) for ms in breakdown.tails_in_turn(figures, self.seconds))
        return [
            *columns(breakdown.parts_table(figures, OWN_SITE_LAUNCH)),
            "each site's own p99, at half of the sites / 90% / the last: "
            + machines.spread(breakdown.tails_by_site(figures)),
            f"the p99 as the run went on: {', '.join(in_turn)}",
            *breakdown.slowest(figures, OWN_SITE_LAUNCH),
        ]


def _listed(values: dict[str, float], form: str) -> str:
    return ", ".join(f"{name} {value:{form}}" for name, value in values.items())
