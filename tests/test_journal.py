"""The journal's indexes stay whole."""

import re
from pathlib import Path

import pytest

JOURNAL = Path(__file__).parents[1] / "journal"


def entries(folder):
    return sorted(path for path in (JOURNAL / folder).glob("*.md") if path.name != "README.md")


@pytest.mark.parametrize(("index", "folder"), [("README.md", "design"), ("bugs/README.md", "bugs")])
def test_an_index_lists_every_entry_of_its_folder_once(index, folder):
    page = JOURNAL / index
    listed = re.findall(r"(?m)^- \[.*?\]\((.*?)\)", page.read_text())
    assert sorted(page.parent / link for link in listed) == entries(folder)


def test_no_entry_is_outside_those_folders():
    assert entries(".") == []


def test_the_index_begins_with_ten_entries():
    first = re.findall(r"\]\((.*?)\)", (JOURNAL / "README.md").read_text().split("\n## ")[1])
    assert len({JOURNAL / link for link in first} & set(entries("design"))) == 10
