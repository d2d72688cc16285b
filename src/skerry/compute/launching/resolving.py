"""From an order, and the flavor and image that it names, to what its transaction is given."""

from collections.abc import Awaitable
from typing import TypeVar

from skerry.compute.launch import Launch
from skerry.compute.launching import demands, drivers
from skerry.compute.orders import LaunchOrder
from skerry.mapper import replace
from skerry.models.directory import Image
from skerry.models.filters import NO_OTHER_GROUP
from skerry.models.servers import ServerFlavor, Shape
from skerry.runtime.errors import Invalid, NotFound

T = TypeVar("T")


def launch_of(
    order: LaunchOrder, flavor: ServerFlavor, image: Image | None, request_id: str
) -> Launch:
    """It has no token, key or group yet. A root volume needs the hosts that a stored image does."""
    minimum = demands.minimum_of(image) if image else Shape()
    demands.check_image_fits(flavor, minimum)
    has_data = image is None or bool(image.location or image.file)
    if image and has_data:
        demands.check_has_disk(flavor)
    return Launch(
        token="",
        request_id=request_id,
        order=replace(order, security_groups=(*order.security_groups, NO_OTHER_GROUP)),
        flavor=flavor,
        group=None,
        image_minimum=minimum,
        runs_on=drivers.for_real_guest(order.wants_address) if has_data else "",
        reads_compact=True,
        has_stored_image=image is None or bool(image.file),
    )


async def named_in_request(look_up: Awaitable[T]) -> T:
    """A body that names something missing is a bad request; only a missing server is 404."""
    try:
        return await look_up
    except NotFound as error:
        raise Invalid(f"{error} Nothing was done.") from None
