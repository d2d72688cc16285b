import re
import subprocess
import sys
from pathlib import Path

import pytest
from openstack.exceptions import HttpException


@pytest.fixture
def play(environment):
    """Runs a playbook through a site, and returns its counts of changed and failed tasks."""

    def run(site, state="present", zone="site-003", groups="default", book="day.yml"):
        command = ["ansible-playbook", "-i", "localhost,", "-c", "local"]
        command += ["-e", f"cloud=demo@{site} state={state} zone={zone} groups_named={groups}"]
        command += ["-e", f"ansible_python_interpreter={sys.executable}"]
        done = subprocess.run(
            [*command, Path(__file__).with_name(book)],
            env=environment | {"LC_ALL": "C.UTF-8", "PYTHONPATH": f"{sys.prefix}/sdk-for-ansible"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=240,
        )
        print(done.stdout, done.stderr)
        recap = re.search(r"changed=(\d+) .* failed=(\d+)", done.stdout)
        assert recap
        return {"changed": int(recap[1]), "failed": int(recap[2])}

    return run


def test_a_second_run_changes_nothing_and_a_cut_makes_no_twin(lab, play, wait_until_listed):
    assert play("site-001") == {"changed": 3, "failed": 0}
    wait_until_listed("site-002", "shop", "SHUTOFF")
    assert play("site-002") == {"changed": 0, "failed": 0}
    with lab.cut("site-003"):
        wait_until_listed("site-001", "shop", "UNKNOWN")
        assert play("site-001") == {"changed": 0, "failed": 1}
        assert play("site-003") == {"changed": 0, "failed": 0}
    wait_until_listed("site-001", "shop", "SHUTOFF")
    assert play("site-001", "absent") == {"changed": 2, "failed": 0}
    assert list(lab.connect("demo", "site-001").compute.servers(name="^shop$")) == []


def test_a_play_with_no_zone_at_a_cut_site_makes_no_twin(
    lab, play, wait_until_listed, wait_until_healed
):
    assert play("site-002") == {"changed": 3, "failed": 0}
    wait_until_listed("site-001", "shop", "SHUTOFF")
    there = lab.connect("demo", "site-001").compute
    # No index node stands at site-001, and it forwarded none of those calls.
    with lab.cut("site-001"):
        assert play("site-001", zone="") == {"changed": 0, "failed": 1}
        with pytest.raises(HttpException, match="Nothing recent is known of"):
            list(there.servers(name="^shop$"))
        assert list(there.servers(availability_zone="site-001", name="^shop$")) == []
    wait_until_healed("site-001", "shop", "SHUTOFF")
    assert play("site-002", "absent") == {"changed": 2, "failed": 0}


def test_a_server_made_with_no_security_group_is_in_default(play):
    assert play("site-003", groups="") == {"changed": 3, "failed": 0}
    assert play("site-003") == {"changed": 0, "failed": 0}
    # The module reads an omitted list as an empty one, and takes the server out of the group.
    assert play("site-003", groups="") == {"changed": 1, "failed": 0}
    assert play("site-003", groups="") == {"changed": 0, "failed": 0}
    assert play("site-003") == {"changed": 1, "failed": 0}
    assert play("site-003", "absent") == {"changed": 2, "failed": 0}


def test_a_volume_is_made_and_attached_once(lab, play, wait_until_listed):
    volumes = lab.connect("demo", "site-002").block_storage.volumes
    assert play("site-001", book="volume.yml") == {"changed": 3, "failed": 0}
    wait_until_listed("site-002", "stateful", "ACTIVE")
    assert play("site-002", book="volume.yml") == {"changed": 0, "failed": 0}
    assert [(v.status, v.availability_zone) for v in volumes(name="state")] == [
        ("in-use", "site-003")
    ]
    assert play("site-001", "absent", book="volume.yml") == {"changed": 2, "failed": 0}
