"""What a new lab holds, added through the API as any admin would add it."""

from skerry.lab.client import Client

# Name: id, cores, RAM in MB, disk in GB.
FLAVORS = {
    "m1.nano": ("42", 1, 128, 1),
    "m1.micro": ("84", 1, 256, 2),
    "c1": ("c1", 1, 4096, 10),
    "c2": ("c2", 2, 8192, 20),
    "c4": ("c4", 4, 16384, 40),
    "c8": ("c8", 8, 32768, 80),
    "c16": ("c16", 16, 65536, 160),
}
IMAGES = {
    "cirros": "5e0c1f6a-3b1d-4c55-9a70-000000000001",
    "debian-12": "5e0c1f6a-3b1d-4c55-9a70-000000000002",
}
BOOTABLE_IMAGE = "5e0c1f6a-3b1d-4c55-9a70-000000000003"


def add_catalog(admin: Client, demo_password: str, bootable: dict[str, str] | None = None) -> None:
    """Safe to repeat after any failure. `bootable` says where the image for real guests is."""
    for name, (flavor_id, vcpus, ram, disk) in FLAVORS.items():
        flavor = {"id": flavor_id, "name": name, "vcpus": vcpus, "ram": ram, "disk": disk}
        admin.send("POST", "/compute/v2.1/flavors", {"flavor": flavor}).expect(200, 409)
    for name, image_id in IMAGES.items():
        image = {"id": image_id, "name": name, "visibility": "public"}
        image |= {"disk_format": "qcow2", "container_format": "bare"}
        admin.send("POST", "/image/v2/images", image).expect(201, 409)
    if bootable:
        image = {"id": BOOTABLE_IMAGE, "name": "busybox", "visibility": "public"}
        image |= {"disk_format": "raw", "container_format": "bare"}
        admin.send("POST", "/image/v2/images", image | bootable).expect(201, 409)
    project = _ensure(admin, "project", {"name": "demo"})
    user = _ensure(admin, "user", {"name": "demo", "password": demo_password})
    admin.send("PUT", f"/identity/v3/projects/{project}/users/{user}/roles/member").expect(204)


def _ensure(admin: Client, kind: str, fields: dict[str, str]) -> str:
    reply = admin.send("POST", f"/identity/v3/{kind}s", {kind: fields}).expect(201, 409)
    if reply.status == 201:
        return str(reply.json[kind]["id"])
    found = admin.get(f"/identity/v3/{kind}s?name={fields['name']}").expect(200).json
    return str(found[f"{kind}s"][0]["id"])
