"""Replacing the authority that the API's clients trust.

Clients read no revocations, so this is the only way to end a stolen HTTPS key. They first learn to
trust both authorities, then every node moves to the new one, and then they drop the old.
"""

from skerry.node.care import keyring
from skerry.node.care.web_certificates import WebAuthority, new_web_key
from skerry.node.private_files import rename_durably, write_private
from skerry.operator.install.register import Register
from skerry.operator.repair.certificates import renew
from skerry.operator.repair.crew import Crew, Failures
from skerry.runtime.errors import Conflict


def offer_next(register: Register) -> None:
    """Add a new authority to the clients' file, unless an unfinished rotation already has."""
    if _is_under_way(register):
        return
    key, _ = new_web_key()
    write_private(keyring.next_to(register.api_key_file), key)
    both = register.web_authority.own_certificate() + WebAuthority(key).own_certificate()
    write_private(register.api_authority_file, both)


async def switch(crew: Crew) -> Failures:
    """The clients' file loses the old authority only once no node needs it."""
    register = crew.register
    if not _is_under_way(register):
        raise Conflict(
            "Clients have not been offered a new authority. Nothing was changed. Run the command "
            "without --switch first."
        )
    if (next_key := keyring.next_to(register.api_key_file)).exists():
        write_private(register.path / "backups.key", register.backup_key_file.read_bytes())
        rename_durably(next_key, register.api_key_file)
    failures = await renew(crew, [node for node in crew.machines(crew.groups()) if node.api])
    if not failures:
        write_private(register.api_authority_file, register.web_authority.own_certificate())
    return failures


def _is_under_way(register: Register) -> bool:
    return len(keyring.read_certificates(register.api_authority_file.read_bytes())) > 1
