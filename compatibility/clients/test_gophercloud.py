import json
import subprocess
from pathlib import Path

# Where Debian's golang-github-gophercloud-gophercloud-dev puts the library.
DEBIAN_GO = {"GOPATH": "/usr/share/gocode", "GO111MODULE": "off"}


def test_a_server_is_created_read_resized_and_deleted(lab, environment, two_flavors):
    cloud, auth = lab.connect("demo", "site-001"), lab.cloud("demo", "site-001")["auth"]
    names = ("auth_url", "username", "password", "project_name")
    login = {f"OS_{name.upper()}": auth[name] for name in names} | {"OS_DOMAIN_ID": "default"}
    small, large = (flavor.id for flavor in two_flavors)
    done = subprocess.run(
        ["go", "run", "main.go", next(cloud.image.images()).id, small, large],
        cwd=Path(__file__).with_name("gophercloud"),
        env=environment | DEBIAN_GO | login,
        capture_output=True,
        text=True,
        timeout=240,
    )
    assert done.returncode == 0, done.stderr
    seen = [json.loads(line) for line in done.stdout.splitlines()]
    first = seen[0]
    assert (first["status"], first["flavor"]) == ("ACTIVE", small)
    assert (first["name"], first["metadata"]) == ("gopher", {"role": "till"})
    assert first["created"] <= first["launched"]
    assert seen[1:] == [
        first | {"step": "resized", "flavor": large, "status": "VERIFY_RESIZE"},
        first | {"step": "confirmed", "flavor": large},
        first | {"step": "listed", "flavor": large},
    ]
    assert cloud.compute.find_server(first["id"]) is None
