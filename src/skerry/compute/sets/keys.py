"""Which public key a template means. It gives only a name, which each user may have a pair of."""

from itertools import accumulate

from skerry.mapper import Reader, replace
from skerry.models.server_sets import ServerSet, Template, UsedKey
from skerry.runtime.errors import Conflict, Invalid

MAX_TEMPLATES_OF_A_KEY, MAX_FORMER_KEYS, MAX_FORMER_BYTES = 64, 16, 32 << 10


def settled(reader: Reader, sender: str, new: ServerSet, old: ServerSet | None) -> ServerSet:
    """`new` has the template that was sent, with the sender's own key of that name, if any.

    No reply shows the key, and another one would replace every server. So while its name stays, or
    in a template that the set has had, only the user whose pair it is can change it.
    """
    used = _used_by(old) if old else []
    sent = _respelt(new.template, used)
    public_key, owner = _meant(sent, sender, used, old.template.key_name if old else None)
    new = replace(new, template=replace(new.template, public_key=public_key))
    # A key that its owner has replaced must not come back.
    replaced = new.template.key_name, owner
    kept = [k for k in used if (k.name, k.owner) != replaced or k.public_key == public_key]
    sizes = accumulate(len(key.public_key) for key in kept[:MAX_FORMER_KEYS])
    former = (key for key, size in zip(kept, sizes, strict=False) if size <= MAX_FORMER_BYTES)
    return replace(new, key_owner=owner, former_keys=tuple(former))


def _used_by(wish: ServerSet) -> list[UsedKey]:
    """The latest first, beginning with its present one."""
    name, public_key = wish.template.key_name, wish.template.public_key
    if not (name and public_key):
        return list(wish.former_keys)
    others = [k for k in wish.former_keys if (k.name, k.public_key) != (name, public_key)]
    earlier = [each for key in wish.former_keys if key not in others for each in key.templates]
    templates = tuple(dict.fromkeys([wish.template.meaning(), *earlier]))
    owner = wish.key_owner or (wish.user_id if wish.updated_at == wish.created_at else None)
    return [UsedKey(name, public_key, owner, templates[:MAX_TEMPLATES_OF_A_KEY]), *others]


def _respelt(sent: Template, used: list[UsedKey]) -> Template:
    """The same key may come from another file, with other line endings or another comment."""

    def essence(text: str) -> object:
        if text.lstrip().startswith("-----"):  # A certificate.
            return "".join(text.split())
        return [words[:2] for line in text.splitlines() if (words := line.split())]

    same = (k.public_key for k in used if essence(k.public_key) == essence(sent.public_key or ""))
    return replace(sent, public_key=next(same, sent.public_key))


def _meant(
    sent: Template, sender: str, used: list[UsedKey], present_name: str | None
) -> tuple[str | None, str | None]:
    """The public key, and its owner if that is known."""
    if not sent.key_name:
        return sent.public_key, None
    had = [k for k in used if replace(sent, public_key=k.public_key).meaning() in k.templates]
    held = next(iter(had or (used if sent.key_name == present_name else ())), None)
    if held is None:
        if sent.public_key is None:
            raise Invalid(f"Key pair {sent.key_name} could not be found. Nothing was done.")
        return sent.public_key, sender
    if sent.public_key == held.public_key:
        return held.public_key, held.owner or sender
    if sent.public_key is None or held.owner not in (sender, None):
        return held.public_key, held.owner
    if held.owner is None and had:
        raise Conflict(
            f"Your key pair {sent.key_name!r} is not the one that the set has, and would replace "
            "all its servers. Nothing was done. Leave `server` out, or give the pair another name."
        )
    return sent.public_key, sender
