"""Sends the same requests to a release and to this checkout, and prints how the replies differ.

    python -m compatibility.replies f9e2a47 [--only SCENE ...]

Each difference that it prints needs a line in the changelog. Ids, tokens and clock readings are
masked, and a list counts as the set of its rows' values, with the order of their names.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from compatibility.scenes import SCENES

ROOT = Path(__file__).parents[1]
MASKS = [
    (re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|\b[0-9a-f]{32,}\b"), "<id>"),
    (re.compile(r"\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d"), "<time>"),
    (re.compile(r"(?<=<time>\.)\d+"), lambda digits: "f" * len(digits[0])),
    (re.compile(r"\b([0-9a-f]{2}:){5}[0-9a-f]{2}\b"), "<mac>"),
    (re.compile(r"\b\d+\.\d+\.\d+\.\d+(:\d+)?"), "<address>"),
    (re.compile(r"\b(r-|instance-|fleet )[0-9a-f]{8,12}\b"), r"\1<id>"),
    (re.compile(r"\b\d{8}T\d{6}Z"), "<time>"),
    (re.compile(r"-host-\d+"), "-host-<n>"),
    (re.compile(r"/[^ ]*/skerry-replies-[^/]+/[^/]+"), "<folder>"),
]
# Fields that depend on chance, a clock or where rights rest. Only their types are compared.
VARYING = re.compile(
    r"(token|secret|adminpass|audit_ids\[\]|etag|date|length|timing|pid|revision|index|term|bytes"
    r"|applied|messages|connections|keypair\.id|(idle|unaccounted)\.\w+|[-_.]age(-ms)?|_s|_ms|_at)$",
    re.IGNORECASE,
)


def masked(text: str) -> str:
    for pattern, mask in MASKS:
        text = pattern.sub(mask, text)
    return text


def leaves(value: Any, path: str = "") -> Iterator[tuple[str, str]]:
    if isinstance(value, dict) and value:
        for key, item in value.items():
            yield from leaves(item, f"{path}.{masked(key)}")
    elif isinstance(value, list) and value:
        for item in value:
            yield from leaves(item, f"{path}[]")
        names = [str(row["name"]) for row in value if isinstance(row, dict) and "name" in row]
        yield path, "some rows"
        if len(set(names)) > 1:
            yield f"{path} order", masked(" ".join(names))
    else:
        text = masked(json.dumps(value))
        is_varying = value is not None and VARYING.search(path) and "<time>" not in text
        yield path, type(value).__name__ if is_varying else text


def fields(reply: Any) -> dict[str, set[str]]:
    found = defaultdict(set)
    for path, text in leaves(reply):
        found[path].add(text)
    return found


def differences(before: Any, after: Any) -> Iterator[tuple[str, str, str]]:
    """Replies of different statuses share no form, so they count as one difference."""
    if before["status"] != after["status"]:
        yield "status", *(masked(f"{r['status']} {r['body']}") for r in (before, after))
        return
    old, new = fields(before), fields(after)
    empty = tuple(path for side in (old, new) for path in side if side[path] == {"[]"})
    for path in sorted(old.keys() | new.keys()):
        if old[path] != new[path] and (path in empty or not path.startswith(empty)):
            yield (
                path,
                *(" | ".join(sorted(a[path] - b[path])) for a, b in ((old, new), (new, old))),
            )


def export(commit: str, folder: Path) -> list[Path]:
    """Without its tests, so that both sides send this checkout's requests."""
    folder.mkdir()
    archive = subprocess.check_output(["git", "archive", commit, ":!tests"], cwd=ROOT)
    subprocess.run(["tar", "-x", "--exclude=compatibility"], input=archive, cwd=folder, check=True)
    if (folder / "setup.py").exists():
        build = [sys.executable, "-m", "pip", "install", "-q", "--no-deps", "--target=built", "."]
        subprocess.run(build, cwd=folder, check=True)
    return [folder / "built", folder / "src", folder]


def record(scene: str, trees: list[list[Path]], folder: Path) -> list[dict[str, Any]]:
    results = [folder / f"{scene}-{side}" / "replies.json" for side in range(len(trees))]
    runs = []
    for tree, result in zip(trees, results, strict=True):
        result.parent.mkdir()
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(str, [*tree, ROOT]))}
        command = [sys.executable, "-P", "-m", "compatibility.scenes", scene, result]
        runs.append(subprocess.Popen(command, env=environment))
    if any([run.wait() for run in runs]):
        raise SystemExit(f"The scene {scene} failed.")
    return [json.loads(result.read_text()) for result in results]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", help="a commit")
    parser.add_argument("--only", nargs="+", choices=SCENES, default=SCENES)
    parser.add_argument("--width", type=int, default=200, help="of a value, in characters")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="skerry-replies-") as name:
        trees = [export(options.release, Path(name, "release")), [ROOT / "src"]]
        seen = set()
        for scene in options.only:
            before, after = record(scene, trees, Path(name))
            requests = defaultdict(list)
            for request in before.keys() & after.keys():
                for difference in differences(before[request], after[request]):
                    requests[difference].append(request)
            print(f"# {scene}: {len(after)} requests, {len(requests)} differences")
            for request in sorted(before.keys() ^ after.keys()):
                print(f"{request}\n  was sent to one side only")
            for example, difference in sorted((min(sent), d) for d, sent in requests.items()):
                if difference not in seen:
                    field, old, new = (text[: options.width] for text in difference)
                    others = len(requests[difference]) - 1
                    print(
                        f"{example} (and {others} more): {field}\n  - {old}\n  + {new}", flush=True
                    )
            seen |= requests.keys()


if __name__ == "__main__":
    main()
