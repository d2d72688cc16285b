"""A client's calls on the data of images."""

from simulation.fleet.client import Client, Reply
from simulation.world import Pending

IMAGES = "/image/v2/images"


def begin_new_image(client: Client, disk_format: str = "raw") -> Pending[Reply]:
    fields = {"name": "mine", "disk_format": disk_format, "container_format": "bare"}
    return client.begin("POST", IMAGES, fields)


def begin_upload(client: Client, image_id: str, data: bytes) -> Pending[Reply]:
    headers = {"content-type": "application/octet-stream", "content-length": str(len(data))}
    return client.begin("PUT", f"{IMAGES}/{image_id}/file", data, headers)


def staging_url(image_id: str, site: str) -> str:
    return f"/fleet/v1/images/{image_id}/sites/{site}"
