"""Which public key a template means. It gives only a name, which each user may have a pair of."""

from skerry.mapper import Reader, replace
from skerry.models.formats import V0_8, fleet_uses
from skerry.models.server_sets import ServerSet
from skerry.runtime.errors import Conflict, Invalid


def settled(reader: Reader, sender: str, new: ServerSet, old: ServerSet | None) -> ServerSet:
    """`new` has the template that was sent, with the sender's own key of that name, if any.

    No reply shows the key, and another one would replace every server. So while its name stays,
    only the user whose pair it is can change it.
    """
    sent, owner = new.template, sender if fleet_uses(reader, V0_8) else None
    if not sent.key_name:
        return replace(new, key_owner=None)
    if old is None or old.template.key_name != sent.key_name:
        if sent.public_key is None:
            raise Invalid(f"Key pair {sent.key_name} could not be found. Nothing was done.")
        return replace(new, key_owner=owner)
    if sent.public_key == old.template.public_key:
        return replace(new, key_owner=old.key_owner or owner)
    known = old.key_owner or (old.user_id if old.updated_at == old.created_at else None)
    if sent.public_key and known == sender:
        return replace(new, key_owner=owner)
    if sent.public_key and known is None:
        if replace(sent, public_key=old.template.public_key).meaning() != old.template.meaning():
            return replace(new, key_owner=owner)  # It is a new template with either key.
        raise Conflict(
            f"Your key pair {sent.key_name!r} is not the one that the set has, and would replace "
            "all its servers. Nothing was done. Leave `server` out, or give the pair another name."
        )
    return replace(new, template=replace(sent, public_key=old.template.public_key))
