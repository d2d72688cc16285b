"""Whether a set may launch now, and what. It reads only this site's copy of the directory."""

from skerry.compute.launch import Launch
from skerry.compute.launching import demands
from skerry.compute.launching.resolving import launch_of
from skerry.compute.limits import check_order
from skerry.compute.orders import LaunchOrder
from skerry.directory import endings, log
from skerry.directory.caller import implied_roles, strongest
from skerry.directory.catalog import is_flavor_for, is_image_for
from skerry.mapper import Reader, replace
from skerry.models.directory import Flavor, Grant, Image, Project, User
from skerry.models.filters import FIXED_GROUPS
from skerry.models.labels import with_safe_keys
from skerry.models.ports import KnownNames
from skerry.models.server_sets import ServerSet
from skerry.models.servers import GroupRule
from skerry.networks import shares
from skerry.runtime.errors import Forbidden, Invalid, Refused


def launch_for(reader: Reader, wish: ServerSet) -> Launch:
    """Of one server. It refuses what a member's own launch would be refused."""
    _require_access(reader, wish)
    template, project_id = wish.template, wish.project_id
    flavor, image = reader.get(Flavor, template.flavor_id), reader.get(Image, template.image_id)
    if flavor is None or flavor.deleted or not is_flavor_for(project_id, flavor):
        raise _missing("Flavor", template.flavor_id)
    if image is None or not is_image_for(project_id, image):
        raise _missing("Image", template.image_id)
    demands.check_image(image)
    order = LaunchOrder(
        name=wish.name,
        flavor_id=flavor.id,
        image_id=image.id,
        wants_address=template.wants_address,
        key_name=template.key_name,
        user_data=template.user_data,
        description=template.description,
        metadata=with_safe_keys(template.metadata),
        tags=template.tags,
        security_groups=template.security_groups,
        config_drive=template.config_drive,
        known=_own_groups(reader, wish),
    )
    check_order(order)
    # As one server group, the members are spread over hosts, and the listing index finds them.
    # No copy ever gets as far as this sequence, so the group never counts as deleted.
    group = GroupRule(wish.id, "soft-anti-affinity", sequence=log.END)
    launch = launch_of(order, demands.promised(flavor), image, "")
    return replace(launch, group=group, public_key=template.public_key)


def obstacle(reader: Reader, wish: ServerSet) -> str | None:
    try:
        launch_for(reader, wish)
    except Refused as refusal:
        return as_reason(refusal.message)
    return None


def as_reason(refusal: str) -> str:
    return refusal.replace(" Nothing was done.", "")


def _require_access(reader: Reader, wish: ServerSet) -> None:
    project = endings.applied(reader, reader.get(Project, wish.project_id))
    if project is None or not project.enabled:
        raise Forbidden(f"Project {wish.project_id} is disabled or deleted. Nothing was done.")
    user = endings.applied(reader, reader.get(User, wish.user_id))
    grant = endings.applied(reader, reader.get(Grant, wish.project_id, wish.user_id))
    if not (user and user.enabled and grant and "member" in implied_roles(strongest(grant.roles))):
        raise Forbidden(
            f"The set launches as user {wish.user_id}, who is not an enabled member of its "
            "project. Nothing was done. Any member takes it over with a PUT."
        )


def _own_groups(reader: Reader, wish: ServerSet) -> KnownNames | None:
    if not (ids := [key for key in wish.template.security_groups if key not in FIXED_GROUPS]):
        return None
    names = shares.names_in(reader, wish.project_id)
    if gone := [key for key in ids if key not in names.groups]:
        raise _missing("Security group", gone[0])
    return KnownNames(wish.project_id, names.edited_at, {key: names.groups[key] for key in ids})


def _missing(kind: str, identifier: str) -> Invalid:
    return Invalid(
        f"{kind} {identifier} does not exist, or the project may not use it. Nothing was done."
    )
