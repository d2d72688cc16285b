from pathlib import Path

from skerry.compute.servers.lifecycle import STEPS

MANUAL = Path(__file__).parents[2] / "docs/reference/lifecycle.md"


def test_the_manual_shows_the_table_that_the_code_follows():
    lines = MANUAL.read_text().splitlines()
    for verb, step in STEPS.items():
        (row,) = (line for line in lines if line.startswith(f"| `{verb}` |"))
        _, starts_from, status, task, power = (cell.strip(" `") for cell in row.split("|")[1:-1])
        assert not step.starts_from or starts_from == ", ".join(step.starts_from)
        assert (status, task, power) == (
            step.status or "unchanged",
            step.task,
            step.power or "as before",
        )
