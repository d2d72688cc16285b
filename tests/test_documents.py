"""Every link between documents leads somewhere, and so does every page that the source names."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
PAGES = [
    *ROOT.glob("*.md"),
    *(page for top in ("docs", "changelog", "journal") for page in (ROOT / top).rglob("*.md")),
]


def prose(page):
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_link_leads_to_a_file_and_a_heading():
    links = [
        (page, link) for page in PAGES for link in re.findall(r"\]\(([^):\s]+)\)", prose(page))
    ]
    assert len(links) > 500
    broken = [(page, link) for page, link in links if not leads_somewhere(page, link)]
    assert [f"{page.relative_to(ROOT)}: {link}" for page, link in broken] == []


def test_every_page_that_the_source_names_exists():
    named = {
        name
        for top in ("src", "tests", "simulation")
        for source in (ROOT / top).rglob("*.py")
        for name in re.findall(r"\b(?:docs|journal)/[\w./-]+\.md", source.read_text())
    }
    assert named
    assert sorted(name for name in named if not (ROOT / name).exists()) == []
