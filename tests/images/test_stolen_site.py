"""What a site's certificate alone reads of images."""

from contextlib import suppress

import pytest

from skerry.images import transfer
from skerry.models.directory import Image
from skerry.runtime.errors import SkerryError
from tests.images.owner import settled, uploaded


class WasRead(AssertionError):
    pass


@pytest.mark.xfail(raises=WasRead, strict=True, reason="journal/bugs/stolen-site-reads-images.md")
def test_a_site_reads_no_image_of_a_project_that_never_used_it(fleet):
    node = fleet.leader(settled(fleet, image_id := uploaded(fleet.tenant)))
    homes = node.program.homes

    async def read():
        with suppress(SkerryError):
            return [part async for part in transfer.read(homes.rpc, file)]

    file = homes.local.get(Image, image_id).file
    if node.run(read()):
        raise WasRead
