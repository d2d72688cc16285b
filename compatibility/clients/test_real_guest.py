import os
import shlex
import subprocess

import pytest
import three_sites


@pytest.mark.skipif(
    not os.environ.get("SKERRY_NEED_LIBVIRT"),
    reason="set SKERRY_NEED_LIBVIRT; see docs/reference/guests.md",
)
def test_a_real_guest_prints_its_user_data_on_its_console(tmp_path, wait_until):
    lab = three_sites.Lab(tmp_path / "lab")
    environment = {name: value for name, value in os.environ.items() if not name.startswith("OS_")}
    environment |= {"OS_CLIENT_CONFIG_FILE": str(lab.directory / "clouds.yaml"), "OS_CLOUD": "demo"}

    def openstack(line):
        command = ["openstack", *shlex.split(line)]
        return subprocess.check_output(command, env=environment, text=True, timeout=90)

    (tmp_path / "data").write_text("Hello from the edge")
    lab.command("up", "--sites", "1", "--hosts", "1", "--driver", "libvirt")
    try:
        openstack(
            f"server create --wait --flavor m1.nano --image busybox --user-data {tmp_path}/data web"
        )
        wait_until(lambda: "user_data: Hello from the edge" in openstack("console log show web"))
        openstack("server delete --wait web")
    finally:
        lab.command("down")
