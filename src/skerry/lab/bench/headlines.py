"""The few figures by which each kind of load is judged. All are of launches at their own site."""

from skerry.lab.bench import calls
from skerry.lab.bench.figures import Figures

KIND = "kind "
# A figure is None where no launch was of its sort.
Headline = dict[str, float | None]


def keep_apart(figures: Figures, kind: str) -> None:
    """Copy the launches' times under that kind's name, where other kinds' are not added to them."""
    parts = [series for series in figures.durations if series.startswith(" ")]
    for series in (calls.OWN_SITE_LAUNCH, *parts):
        figures.durations[f"{KIND}{kind}:{series}"] = figures.durations[series].copy()


def headlines(figures: Figures) -> dict[str, Headline]:
    by_kind: dict[str, Figures] = {}
    for name, buckets in figures.durations.items():
        if name.startswith(KIND):
            kind, _, series = name.removeprefix(KIND).partition(":")
            by_kind.setdefault(kind, Figures()).durations[series] = buckets
    return {kind: _headline(own) for kind, own in by_kind.items()}


def table(rows: dict[str, Headline]) -> list[str]:
    """Times are in milliseconds."""
    heads = list(next(iter(rows.values()), ()))
    return columns([["kind", *heads], *([k, *map(shown, row.values())] for k, row in rows.items())])


def columns(lines: list[list[str]]) -> list[str]:
    first, *widths = (max(map(len, column)) for column in zip(*lines, strict=True))
    return ["  ".join([kind.ljust(first), *map(str.rjust, rest, widths)]) for kind, *rest in lines]


def _headline(figures: Figures) -> Headline:
    ms = figures.rounded_ms

    def percent(part: str, whole: str) -> float | None:
        total = figures.size(whole)
        return round(100 * figures.size(part) / total, 2) if total else None

    return {
        "launches": figures.size(calls.OWN_SITE_LAUNCH),
        "p50": ms(calls.OWN_SITE_LAUNCH, 50),
        "p99": ms(calls.OWN_SITE_LAUNCH, 99),
        "p99.9": ms(calls.OWN_SITE_LAUNCH, 99.9),
        "waited %": percent(calls.WAITED_FOR_RIGHTS, calls.OWN_SITE_LAUNCH),
        "rights p99": ms(calls.RIGHTS_WAIT, 99),
        "in hand p99": ms(calls.RIGHTS_IN_HAND, 99),
        "one-site": figures.size(calls.ONE_SITE),
        "one-site waited %": percent(calls.ONE_SITE_WAITED, calls.ONE_SITE),
        "one-site p99": ms(calls.ONE_SITE, 99),
        "403s": figures.size(calls.OVER_QUOTA),
        "403 p99": ms(calls.OVER_QUOTA, 99),
        "timeouts": figures.size(calls.TIMED_OUT),
    }


def shown(figure: float | None) -> str:
    return "-" if figure is None else f"{figure:.0f}" if figure >= 100 else f"{figure:g}"
