import json
import shutil
import subprocess
from pathlib import Path

import pytest

NO_CHANGES, CHANGES = 0, 2


@pytest.fixture
def tofu(lab, environment, tmp_path):
    """Runs OpenTofu on shop.tf, with the provider that was installed beside it."""
    plugins = Path(shutil.which("tofu")).parents[1] / "plugins"
    (provider,) = plugins.glob("*/*/openstack")
    plan = Path(__file__).with_name("shop.tf").read_text()
    (tmp_path / "shop.tf").write_text(plan.replace("PROVIDER", str(provider.relative_to(plugins))))
    image = next(lab.connect("demo", "site-001").image.images()).name

    def run(*arguments, flavor="", exits=0):
        variables = {"OS_CLOUD": "demo@site-001", "TF_VAR_image": image, "TF_VAR_flavor": flavor}
        done = subprocess.run(
            ["tofu", *arguments, "-no-color"],
            cwd=tmp_path,
            env=environment | variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=240,
        )
        assert done.returncode == exits, done.stdout + done.stderr
        return done.stdout

    run("init", f"-plugin-dir={plugins}")
    return run


def test_a_server_is_created_resized_and_destroyed_with_no_drift(lab, tofu, two_flavors):
    compute = lab.connect("demo", "site-002").compute
    ids = set()
    for flavor in two_flavors:
        tofu("plan", "-detailed-exitcode", flavor=flavor.name, exits=CHANGES)
        tofu("apply", "-auto-approve", flavor=flavor.name)
        tofu("plan", "-detailed-exitcode", flavor=flavor.name, exits=NO_CHANGES)
        state = {name: out["value"] for name, out in json.loads(tofu("output", "-json")).items()}
        server = compute.get_server(state["id"])
        assert (server.status, server.flavor.vcpus) == ("ACTIVE", flavor.vcpus)
        assert state["address"] == server.addresses["site-002"][0]["addr"]
        ids.add(server.id)
    (server_id,) = ids
    tofu("destroy", "-auto-approve", flavor=flavor.name)
    assert compute.find_server(server_id) is None
