"""The largest values that the API accepts."""

from simulation.fleet.client import COMPUTE, Client
from skerry.api.compute.fields import MAX_TEXT_CHARS
from skerry.compute.limits import MAX_METADATA_ITEMS

# Lengths are counted in characters, and this one takes four bytes.
WIDEST = "\N{DESERT ISLAND}"
LARGEST_FLAVOR_ID = "9000000"


def largest_labels(prefix: str, character: str = WIDEST) -> dict[str, str]:
    """A server's metadata, a flavor's extra specs or an image's properties."""
    keys = (f"{prefix}{n}".ljust(MAX_TEXT_CHARS, "_") for n in range(MAX_METADATA_ITEMS))
    return dict.fromkeys(keys, character * MAX_TEXT_CHARS)


def add_largest_flavor(admin: Client, has_specs: bool) -> None:
    """It has one core, and its extra specs are copied into each server and each instruction."""
    flavor = {"id": LARGEST_FLAVOR_ID, "name": "largest", "vcpus": 1, "ram": 1024, "disk": 10}
    admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    if has_specs:
        specs = {"extra_specs": largest_labels("spec")}
        admin.post(f"{COMPUTE}/flavors/{LARGEST_FLAVOR_ID}/os-extra_specs", specs).expect(200)
