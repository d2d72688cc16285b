"""An operator's word of a host's BMC, and the check that the site could fence that host."""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from uuid import UUID

import msgspec
from cryptography.exceptions import InvalidTag

from skerry.compute.agents.sessions import require_leader
from skerry.compute.fencing import neighbours, outside
from skerry.compute.site import hosts
from skerry.identity import Tokens
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.fencing import Bmc
from skerry.models.hosts import Host
from skerry.net.rpc import Method, operators
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Invalid

MAX_VALUE_LENGTH = 255
# For each agent, the options that it needs and those that it may have. Its others run programs or
# write files. Without `systems_uri`, a chassis of several hosts would switch off its last one.
AGENTS = {
    "fence_ipmilan": (("ip", "username"), ("ipport", "lanplus", "cipher", "auth", "privlvl")),
    "fence_redfish": (("ip", "username", "systems_uri"), ("ipport", "ssl_insecure")),
}
SET_TIMEOUT_S = 2 * outside.AGENT_TIMEOUT_S + 15
# SMBIOS gives these for a machine that has none.
_NO_UUID = None, UUID(int=0), UUID(int=2**128 - 1)


class BmcOrder(msgspec.Struct, frozen=True):
    host: str
    agent: str
    options: dict[str, str]
    probe: tuple[str, int]
    # As bytes, which the audit trail leaves out.
    password: bytes
    lacks_uuid: bool = False


SET = Method[BmcOrder, Host]("fencing.set_bmc", BmcOrder, Host)
FORGET = Procedure[str, Host]("fencing.forget_bmc", str, Host)
# Seals some passwords to the keys that the site now has. Returns whether it found any to seal.
RESEAL = Procedure[None, bool]("fencing.reseal", None, bool)
# Each takes two encryptions for every key, in the leader's loop.
RESEALED_AT_ONCE = 8


def serve_bmcs(homes: Homes, tokens: Tokens) -> None:
    async def set_bmc(_: Identity, order: BmcOrder) -> Host:
        require_leader(homes)
        password = order.password.decode(errors="replace")
        check_options(order.agent, order.options, password)
        bmc = Bmc(
            host=order.host,
            agent=order.agent,
            options=order.options,
            probe=neighbours.checked(order.probe),
            sealed_password={},
            lacks_uuid=order.lacks_uuid,
        )
        bmc = sealed(tokens, bmc, password)
        _host_for(await homes.sync(), bmc)
        if fault := await fault_of(homes, bmc, password):
            raise Conflict(f"{fault.rstrip('.')}. Nothing was changed.")
        return await homes.write_now(partial(_store, bmc))

    homes.rpc.serve(SET, set_bmc, operators)
    homes.serve_write(FORGET, _forget, operators)
    homes.serve_write(RESEAL, lambda tx, _: reseal_some(tx, tokens), operators)


def sealed(tokens: Tokens, bmc: Bmc, password: str) -> Bmc:
    order = tokens.seal(_whose(bmc) + password)
    return replace(bmc, sealed_password=tokens.seal(password), sealed_order=order)


def stale(reader: Reader, tokens: Tokens) -> Iterator[tuple[Bmc, str | None]]:
    """Those that are sealed to other keys than the site's, each with its password."""
    keys = set(tokens.group_keys())
    found = reader.query(Bmc).keep(lambda bmc: bmc.sealed_password.keys() != keys).all()
    return ((bmc, password_of(tokens, bmc)) for bmc in found)


def reseal_some(tx: Transaction, tokens: Tokens) -> bool:
    readable = ((bmc, password) for bmc, password in stale(tx, tokens) if password is not None)
    for bmc, password in (some := list(islice(readable, RESEALED_AT_ONCE))):
        tx.put(sealed(tokens, bmc, password))
    return bool(some)


def password_of(tokens: Tokens, bmc: Bmc) -> str | None:
    """A BMC that came back from a host's note has only `sealed_order`. No host can read that, so
    none can have its password sent elsewhere. But any can make one up, with any options."""
    if bmc.sealed_password:
        return tokens.recall(bmc.sealed_password)
    with suppress(Invalid, InvalidTag, ValueError):
        order, whose = tokens.recall(bmc.sealed_order or {}), _whose(bmc)
        if order and order.startswith(whose):
            check_options(bmc.agent, bmc.options, password := order.removeprefix(whose))
            neighbours.checked(bmc.probe)
            return password
    return None


def _whose(bmc: Bmc) -> str:
    fields = bmc.host, bmc.agent, bmc.options, bmc.probe
    return msgspec.json.encode(fields, order="sorted").decode()


async def fault_of(homes: Homes, bmc: Bmc, password: str) -> str | None:
    """For a host that is up. If nobody reaches it even then, silence would be the only sign."""
    if len((await neighbours.look_for(homes, bmc.probe)).reached_by) < neighbours.WITNESSES:
        return "The site's nodes cannot reach it at {}, port {}, though it is up.".format(
            *bmc.probe
        )
    try:
        is_on = await outside.is_on_after(bmc, password, "status")
        await require_its_hosts(homes, bmc, password)
    except outside.BmcFailure as failure:
        return str(failure)
    return None if is_on else "Its BMC says that it is off, so that is another machine's BMC."


async def require_its_hosts(homes: Homes, bmc: Bmc, password: str) -> None:
    """Raises BmcFailure unless the machine behind it is shown to be its host."""
    host = hosts.existing(homes.local, bmc.host)
    if host.system_uuid is None and not host.real_guests:
        return  # A fake host has no machine to compare, and no guest that could run twice.
    found, own = await outside.system_uuid(bmc, password), UUID(host.system_uuid or "0" * 32)
    twins = (h for h in homes.local.query(Host) if h.system_uuid == host.system_uuid)
    if found is None or found in _NO_UUID:
        doubt = "Its BMC gives no system UUID"
    elif own in _NO_UUID:
        doubt = "Its agent gives no system UUID"
    # IPMI, SMBIOS and RFC 4122 each have their own order of bytes, and BMCs use all three.
    elif found.bytes not in (own.bytes, own.bytes_le, own.bytes[::-1]):
        raise outside.BmcFailure(
            f"That is another machine's BMC. It gives the system UUID {found}, and the host's "
            f"agent gives {own}."
        )
    elif twin := next((each for each in twins if each.name != host.name), None):
        doubt = f"{twin.name} has the same system UUID"
    else:
        return
    if not bmc.lacks_uuid:
        raise outside.BmcFailure(
            f"{doubt}, so nothing shows that the BMC is this host's. If you are sure that it is, "
            "run `skerry host set-bmc` with --without-uuid."
        )


def check_options(agent: str, options: dict[str, str], password: str) -> None:
    if agent not in AGENTS:
        raise Invalid(f"The fence agent must be {' or '.join(AGENTS)}.")
    needed, others = AGENTS[agent]
    if not set(needed) <= options.keys() <= {*needed, *others}:
        raise Invalid(f"{agent} needs {', '.join(needed)}, and may have {', '.join(others)}.")
    for name, value in (options | {"password": password}).items():
        if not (0 < len(value) <= MAX_VALUE_LENGTH and value.isprintable()):
            raise Invalid(f"The {name} must be one line of 1 to {MAX_VALUE_LENGTH} characters.")


def _host_for(reader: Reader, bmc: Bmc) -> Host:
    host = hosts.existing(reader, bmc.host)
    if not host.up or host.fenced:
        raise Conflict(
            f"{host.name} is down or fenced, so its BMC cannot be checked. Nothing was changed."
        )
    for other in reader.query(Bmc).keep(lambda other: other.host != bmc.host):
        if _switch_of(other) == _switch_of(bmc) or other.probe == bmc.probe:
            raise Conflict(f"{other.host} has that BMC or probe already. Nothing was changed.")
    return host


def _switch_of(bmc: Bmc) -> list[str | None]:
    return [bmc.options.get(name) for name in ("ip", "ipport", "systems_uri")]


def _store(bmc: Bmc, tx: Transaction) -> Host:
    host, former = _host_for(tx, bmc), tx.get(Bmc, bmc.host)
    tx.put(bmc, is_counted=former is not None and former.is_counted)
    return tx.put(host, bmc_state="ready", bmc_note=None)


def _forget(tx: Transaction, name: str) -> Host:
    host = hosts.existing(tx, name)
    if bmc := tx.get(Bmc, name):
        tx.delete(bmc)
    return tx.put(host, bmc_state=None, bmc_note=None)
