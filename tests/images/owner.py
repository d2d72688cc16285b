"""A tenant with images, and what the fleet's disks hold of them."""

import random

from simulation.fleet.images import IMAGES, begin_new_image, begin_upload

MB = 1 << 20
# Over two pieces, and ending inside a block.
DATA = random.Random(1).randbytes(2 * MB + 100_001)


def new_image(client, disk_format="raw"):
    return begin_new_image(client, disk_format).result().expect(201).json["id"]


def upload(client, image_id, data=DATA):
    return begin_upload(client, image_id, data).result()


def uploaded(client, data=DATA):
    upload(client, image_id := new_image(client), data).expect(204)
    return image_id


def download(client, image_id):
    return client.get(f"{IMAGES}/{image_id}/file")


def show(client, image_id):
    return client.get(f"{IMAGES}/{image_id}").expect(200).json


def wait_for_status(client, image_id, status, within_s=60):
    """None waits until it is deleted."""
    for _ in range(2 * within_s):
        if client.get(f"{IMAGES}/{image_id}").json.get("status") == status:
            return
        client.fleet.world.run_for(0.5)
    raise AssertionError(f"the image did not become {status}")


def files_on(node, image_id=""):
    return sorted(name for name in node.drive.files if name.startswith(f"image.{image_id}"))


def holders(fleet, image_id):
    """The nodes with a sealed copy."""
    nodes = [node for site in fleet.sites for node in fleet.nodes(site)]
    return [node for node in nodes if any(n.endswith(".seal") for n in files_on(node, image_id))]


def holding_sites(fleet, image_id):
    return {node.identity.site for node in holders(fleet, image_id)}


def all_files(fleet):
    return [name for site in fleet.sites for node in fleet.nodes(site) for name in files_on(node)]


def settled(fleet, image_id):
    """Waits for both keepers. Returns the site that has no copy."""
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 6, what="six copies")
    (other,) = set(fleet.sites) - holding_sites(fleet, image_id)
    return other


def set_limit(fleet, limit_mb):
    url = f"/fleet/v1/quotas/{fleet.tenant.project_id}/images"
    return fleet.admin.put(url, {"images": {"limit_mb": limit_mb}}).expect(200).json["images"]
