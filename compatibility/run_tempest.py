"""Runs one suite of Tempest's tests, unmodified, and holds the result to tempest_gaps.toml.

Nothing is excluded. The run fails if a test fails that no gap explains, or if a test passes that
a gap claims cannot, so the list of gaps stays exact.
"""

import argparse
import configparser
import os
import re
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

import subunit
import tempest
import testtools
import three_sites

HERE = Path(__file__).parent
EVERYTHING = r"^tempest\.(serial_tests\.)?api\.compute\."
CORE = (
    r"^tempest\.api\.compute\.(flavors|keypairs|limits|test_quotas|servers\.test_("
    r"delete_server|list_server|multiple_create|server_(group|metadata|tags)|servers))"
)
NETWORK = r"^tempest\.api\.network\."
VOLUME = r"^tempest\.api\.volume\."
MARKS = {"success": ".", "skip": "s", "exists": ""}
LEAST_PASSES = {EVERYTHING: 390, CORE: 120, NETWORK: 85, VOLUME: 60}


def configure(lab: three_sites.Lab, workspace: Path) -> None:
    site = three_sites.SITES[0]
    admin, auth = lab.connect("admin", site), lab.cloud("admin", site)["auth"]
    flavors = sorted(admin.compute.flavors(), key=lambda flavor: flavor.vcpus)
    images = list(admin.image.images())
    config = configparser.ConfigParser()
    config.read(HERE / "tempest.conf")
    config.read_dict(
        {
            "DEFAULT": {"log_file": workspace / "tempest.log"},
            "oslo_concurrency": {"lock_path": workspace / "locks"},
            "identity": {"uri_v3": auth["auth_url"]},
            "auth": {
                "admin_username": auth["username"],
                "admin_password": auth["password"],
                "admin_project_name": auth["project_name"],
            },
            "network": {"public_network_id": admin.network.find_network("public").id},
            "network-feature-enabled": {
                "api_extensions": ",".join(each.alias for each in admin.network.extensions())
            },
            "compute": {
                "flavor_ref": flavors[0].id,
                "flavor_ref_alt": flavors[1].id,
                "image_ref": images[0].id,
                "image_ref_alt": images[1].id,
            },
        }
    )
    with (workspace / "tempest.conf").open("w") as file:
        config.write(file)


def run(workspace: Path, pattern: str, workers: int) -> list[dict]:
    """Each test's outcome, as testtools describes it."""
    package = Path(tempest.__file__).parent
    command = ["stestr", "--test-path", str(package / "test_discover")]
    command += ["--top-dir", str(package.parent), "--group-regex", r"([^\.]*\.)*"]
    command += ["run", "--subunit", "--concurrency", str(workers), pattern]
    environment = os.environ | {"TEMPEST_CONFIG_DIR": str(workspace)}
    outcomes: list[dict] = []

    def record(outcome: dict) -> None:
        outcomes.append(outcome)
        print(MARKS.get(outcome["status"], "x"), end="", flush=True)

    with subprocess.Popen(
        command, cwd=workspace, env=environment, stdout=subprocess.PIPE
    ) as runner:
        result = testtools.StreamToDict(record)
        result.startTestRun()
        subunit.ByteStreamToStreamResult(runner.stdout, non_subunit_name="stdout").run(result)
        result.stopTestRun()
    print()
    return outcomes


def by_test(outcomes: list[dict], pattern: str) -> dict[str, dict]:
    """A class that stops in its set-up reports once; each of its tests gets that outcome."""
    ran = {each["id"]: each for each in outcomes if each["status"] != "exists"}
    for name in (each["id"] for each in outcomes if re.search(pattern, each["id"])):
        set_up = f"setUpClass ({name.partition('[')[0].rpartition('.')[0]})"
        if name not in ran:
            ran[name] = ran.get(set_up) or {"status": "never ran", "details": {}}
    return {n.partition("[")[0]: ran[n] for n in sorted(ran) if not n.startswith("setUpClass")}


def detail(outcome: dict, name: str) -> str:
    parts = (part.as_text() for key, part in outcome["details"].items() if key.startswith(name))
    return "\n".join(parts).strip()


def judge(outcomes: dict[str, dict], least_passes: int) -> bool:
    gaps = tomllib.loads((HERE / "tempest_gaps.toml").read_text()).get("gap", [])
    passes, explained, skips, surprises = 0, Counter[str](), Counter[str](), []
    for name, outcome in outcomes.items():
        gap = next((g for g in gaps if any(re.search(test, name) for test in g["tests"])), None)
        if outcome["status"] == "skip":
            reason = re.sub(r"^\w+ skipped as |\[2\.\d+ - latest]", "", detail(outcome, "reason"))
            skips[reason[:90]] += 1
        elif outcome["status"] == "success":
            passes += 1
            if gap:
                surprises.append(f"{name} passed, but is listed under: {gap['reason']}")
        elif gap:
            explained[gap["reason"]] += 1
        else:
            surprises.append(f"{name} failed:\n{detail(outcome, 'traceback')[-700:]}")
    for title, counts in (("Skipped by Tempest", skips), ("Failed for a known reason", explained)):
        print(f"\n{title}:")
        print(*(f"{count:4}  {reason}" for reason, count in counts.most_common()), sep="\n")
    print(*surprises, sep="\n\n")
    print(
        f"\n{passes} passed (at least {least_passes} must), {skips.total()} skipped, "
        f"{explained.total()} failed for a known reason, {len(surprises)} surprises"
    )
    return passes >= least_passes and not surprises


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--core", action="store_true", help="only the part that CI runs")
    parser.add_argument("--network", action="store_true", help="the network API's tests instead")
    parser.add_argument("--volume", action="store_true", help="the volume API's tests instead")
    parser.add_argument("--only", metavar="REGEX", help="only the tests whose names match")
    parser.add_argument("--workers", type=int, default=6)
    options = parser.parse_args()
    suites = {CORE: options.core, NETWORK: options.network, VOLUME: options.volume}
    pattern = options.only or next(filter(suites.get, suites), EVERYTHING)
    with three_sites.running() as lab:
        workspace = lab.directory.parent
        configure(lab, workspace)
        outcomes = by_test(run(workspace, pattern, options.workers), pattern)
    sys.exit(0 if judge(outcomes, LEAST_PASSES.get(pattern, 1)) else 1)


if __name__ == "__main__":
    main()
