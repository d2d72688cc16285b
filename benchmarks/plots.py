"""Draws the plots of the manual and the journal from the figures in benchmarks/results.

pip install matplotlib && python benchmarks/plots.py
"""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import NullFormatter, ScalarFormatter

HERE = Path(__file__).parent
DOCS = HERE.parent / "docs"
JOURNAL = HERE.parent / "journal" / "design"
TARGET_MS = 50


def columns(name):
    with (HERE / "results" / f"{name}.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    return {column: [float(row[column]) for row in rows] for column in rows[0]}


def latencies(name, across, label, title, marker):
    data, (figure, axes) = columns(name), plt.subplots(figsize=(8, 3.6), layout="constrained")
    for percentile in ("p50", "p95", "p99"):
        axes.plot(data[across], data[f"{percentile}_ms"], marker=marker, label=percentile)
    axes.axhline(TARGET_MS, color="grey", linestyle=":", label="target for p99")
    axes.set(xlabel=label, ylabel="launch at its own site, ms", yscale="log", title=title)
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.legend(ncols=4, loc="upper left")
    axes.margins(y=0.2)
    return figure, axes


def cost_by_size():
    data = columns("cost-by-size")
    sites = data.pop("sites")
    figure, panels = plt.subplots(1, len(data), figsize=(11, 2.9), layout="constrained")
    for axes, (name, values) in zip(panels, data.items(), strict=True):
        axes.plot(sites, values, marker="o")
        axes.set(title=name, xlabel="sites", xscale="log", ylim=(0, 1.2 * max(values)))
        axes.set_xticks(sites, [f"{count:.0f}" for count in sites])
        axes.xaxis.set_minor_formatter(NullFormatter())
    return figure


def tail_and_goodput():
    figure, (tail, good) = plt.subplots(1, 2, figsize=(9, 3.2), layout="constrained")
    sizes = columns("p99-by-size")
    tail.plot(sizes["sites"], sizes["p99_ms"], "o", label="one run; the last is unverified")
    tail.plot(sizes["sites"], sizes["target_ms"], ":", color="grey", label="target")
    tail.set(xlabel="sites", ylabel="launch p99, ms", xscale="log", ylim=(0, 1200))
    tail.set_xticks(sizes["sites"], [f"{count:,.0f}" for count in sizes["sites"]])
    tail.xaxis.set_minor_formatter(NullFormatter())
    tail.legend(loc="upper left")
    runs = columns("goodput")
    sent = [500 * times for times in runs["load"]]
    good.plot(sent, runs["now"], "o", label="0.9.0")
    good.plot(sent, runs["before"], "x", label="0.8.0")
    good.set(xlabel="launches sent to one site, a second", ylabel="good launches a second")
    good.legend(loc="upper left")
    return figure


if __name__ == "__main__":
    tail_and_goodput().savefig(DOCS / "performance.png")
    load, _ = latencies("latency-by-load", "load", "times the peak", "30 sites", "o")
    load.savefig(JOURNAL / "latency-by-load.png")
    failures, timeline = latencies("failures", "second", "seconds", "300 sites at peak", "")
    timeline.axvline(65, color="black", linewidth=0.8)
    timeline.axvspan(120, 180, color="grey", alpha=0.15)
    for second, text in ((66, "a leader is killed"), (121, "15 sites are cut")):
        timeline.text(second, 0.03, text, transform=timeline.get_xaxis_transform())
    failures.savefig(JOURNAL / "failures.png")
    cost_by_size().savefig(JOURNAL / "cost-by-size.png")
