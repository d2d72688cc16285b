"""The journal's index stays whole."""

import re
from pathlib import Path

JOURNAL = Path(__file__).parents[1] / "journal"


def test_the_index_begins_with_ten_entries_and_lists_every_one_once():
    index = (JOURNAL / "README.md").read_text()
    entries = sorted(path.name for path in JOURNAL.glob("*.md") if path.name != "README.md")
    assert sorted(re.findall(r"(?m)^- \[.*?\]\((.*?)\)", index)) == entries
    first = re.findall(r"\]\((.*?)\)", index.split("\n## ")[1])
    assert len(set(first) & set(entries)) == 10
