"""What a restored site does not give out, even after a fence, as an unheard host may have it.

A fence says only that a host is off. The refusals end when enough hosts return or are removed.
"""

from skerry.mapper import Reader
from skerry.models.hosts import Host
from skerry.runtime.errors import Unavailable

# So many agents are given a note that no host of its own has saved.
NOTE_KEEPERS = 3


def require_notes_heard(reader: Reader) -> None:
    """Before an address or an aggregate's id is taken for free."""
    if hosts := _enough_unheard(reader, NOTE_KEEPERS):
        raise Unavailable(
            f"{hosts[0].site} was restored from a backup, and hosts which are fenced may be the "
            "only ones that know of an earlier request. Nothing was done.",
            for_admins=f"Start the agent of {hosts[0].name}, or evacuate that host and remove it, "
            f"until fewer than {NOTE_KEEPERS} are unheard.",
        )


def may_lack_keys(reader: Reader) -> bool:
    return bool(_enough_unheard(reader, 1))


def require_keys_heard(reader: Reader) -> None:
    """Before a key is taken for new. A guest boots before any other host has its key's note."""
    if hosts := _enough_unheard(reader, 1):
        raise Unavailable(
            f"{hosts[0].site} was restored from a backup, and a host which is fenced may be the "
            "only one that knows of this idempotency key. Nothing was created. If the launch is "
            "new, you can send it with no key, or name another availability_zone.",
            for_admins=f"Start the agent of {hosts[0].name}, or evacuate that host and remove it.",
        )


def _enough_unheard(reader: Reader, keepers: int) -> list[Host]:
    """The unheard hosts that the site goes on without, if they could be all that keep some note.

    Those are fenced, or were named to the site and have never greeted it. Any other is awaited
    (`reconciled_settings`), or is just joining, which must hold nothing up.
    """
    if not (restored_at := reader.restored_at):
        return []
    hosts = reader.query(Host).all()
    unheard = [
        host
        for host in hosts
        if host.reconciled_restore < restored_at
        and (host.fenced_restore >= restored_at or not host.format)
    ]
    return unheard if len(unheard) >= min(keepers, len(hosts)) else []
