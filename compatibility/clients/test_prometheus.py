"""Prometheus' own discovery, `openstack_sd_configs`, in the roles for servers and hypervisors."""

import socket
import subprocess
from contextlib import suppress

import pytest
import requests
import yaml


@pytest.fixture
def discover(lab, tmp_path, wait_until):
    """Returns the labels of what Prometheus finds. It drops every target, so it scrapes none."""

    def run(cloud, role):
        auth = lab.cloud(cloud, "site-001")["auth"]
        source = {name: auth[name] for name in ("username", "password", "project_name")}
        source |= {"identity_endpoint": auth["auth_url"], "domain_id": "default"}
        source |= {"role": role, "region": "RegionOne", "refresh_interval": "1s"}
        job = {"job_name": role, "openstack_sd_configs": [source]}
        job["relabel_configs"] = [{"source_labels": ["job"], "regex": ".*", "action": "drop"}]
        (tmp_path / "prometheus.yml").write_text(yaml.safe_dump({"scrape_configs": [job]}))
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"

        def targets():
            with suppress(requests.RequestException):
                found = requests.get(f"http://{address}/api/v1/targets", timeout=5).json()
                return [target["discoveredLabels"] for target in found["data"]["droppedTargets"]]

        command = ["prometheus", f"--web.listen-address={address}", "--config.file=prometheus.yml"]
        with subprocess.Popen([*command, "--storage.tsdb.path=data"], cwd=tmp_path) as prometheus:
            try:
                wait_until(targets)
                return targets()
            finally:
                prometheus.terminate()

    return run


def test_it_finds_a_server_at_another_site(lab, discover, wait_until_listed):
    cloud = lab.connect("demo", "site-002")
    server = cloud.create_server("scraped", "cirros", "c1", network="site-002", wait=True)
    wait_until_listed("site-001", "scraped", "ACTIVE")
    found = {
        t["__meta_openstack_instance_id"]: t["__address__"] for t in discover("demo", "instance")
    }
    assert found[server.id] == f"{server.public_v4}:80"
    cloud.delete_server(server.id, wait=True)


def test_it_finds_every_host_at_its_agents_address(lab, discover):
    found = discover("admin", "hypervisor")
    names = {host.name for host in lab.connect("admin", "site-001").compute.hypervisors()}
    assert {target["__meta_openstack_hypervisor_hostname"] for target in found} == names
    assert all(target["__address__"].startswith("127.") for target in found)
