"""Carries out an operator's orders on this machine. Private keys are made here, and never leave."""

import asyncio
import contextlib
import logging
import math
import os
import sys
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from msgspec.structs import replace

from skerry.api.server import HttpServer
from skerry.net.certificates import NO_END, identity_in, key_from_pem
from skerry.net.rpc import Rpc, operators
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group
from skerry.node.care import fleet_map, keyring, orders, restoring
from skerry.node.care.briefing import Briefings
from skerry.node.care.https import HttpsKeys
from skerry.node.care.keyring import next_to
from skerry.node.care.orders import CARE, Order, Report
from skerry.node.care.web_certificates import new_web_key
from skerry.node.config import NodeConfig, ProcessConfig, load_config
from skerry.node.private_files import rename_durably, write_private
from skerry.node.version import VERSION
from skerry.node.wiring import Node
from skerry.node.workers.pool import Pool
from skerry.runtime.charges import stop_sampling
from skerry.runtime.errors import Conflict, Invalid, SkerryError

# Long enough for the order's answer to leave.
ACT_AFTER_S = 0.3
HAND_OVER_TIMEOUT_S = 2.0
CHECK_TIMEOUT_S = 30.0
SAVE_AGAIN_S = 1.0

log = logging.getLogger(__name__)


class Caretaker:
    def __init__(self, rpc: Rpc, network: TlsNetwork, config: ProcessConfig, path: Path) -> None:
        self._rpc, self._runtime, self._network = rpc, rpc.runtime, network
        self._config, self._path = config, path
        command = "node" if rpc.group else "agent"
        self._command = [sys.executable, "-P", "-m", "skerry", command, "run", str(path.absolute())]
        self._life = rpc.runtime.random.getrandbits(62)
        self._turn = asyncio.Lock()
        self._is_leaving = False
        self._unsaved: dict[str, Group] = {}
        self._saving: asyncio.Task[None] | None = None

    async def obey(self, order: Order) -> Report:
        async with self._turn:
            try:
                await self._carry_out(order)
                return await self._runtime.offload(self._report)
            except OSError as error:
                raise Conflict(f"{self._rpc.name} cannot use its files: {error}.") from None

    async def read_certificates_again(self) -> None:
        """If any of them cannot be used, all the old ones stay."""
        async with self._turn:
            try:
                self._reload()
            except (OSError, ValueError, SkerryError) as error:
                log.error("cannot read the new certificates, and keeps the old: %s", error)
            else:
                log.info("read the certificates again")

    def _reload(self) -> None:
        self._network.reload()

    async def _carry_out(self, order: Order) -> None:
        offload, tls = self._runtime.offload, self._config.tls
        match order:
            case orders.Inspect():
                pass
            case orders.Learn(groups):
                self._rpc.topology.put(*groups)
                await self._remember(groups)
            case orders.Trust(authorities):
                await self._trust(authorities)
            case orders.MakeKeys():
                await offload(keyring.make_next_key, tls.key)
            case orders.UseCertificates():
                self._check_fit(order.tls)
                await offload(keyring.use_certificate, tls.certificate, tls.key, order.tls)
                self._network.reload()
                log.info("uses a new certificate")
            case orders.Restart(life):
                if life == self._life and not self._is_leaving:
                    if self._unsaved:
                        await self._remember([])
                    await self._check_installation()
                    self._leave()
            case _:
                raise Invalid(f"{self._rpc.name} is an agent, and that order is for a node.")

    async def _remember(self, groups: list[Group]) -> None:
        """The map in memory counts at once, so nobody would send it again after a failed save."""
        self._unsaved |= {each.name: self._rpc.topology.group(each.name) for each in groups}
        try:
            await self._runtime.offload(fleet_map.remember, self._config, [*self._unsaved.values()])
        except OSError as error:
            if self._saving is None or self._saving.done():
                log.error("cannot store the fleet map, and keeps trying: %s", error)
                self._saving = self._runtime.keep("store the fleet map", self._save_when_possible)
            raise
        self._unsaved = {}

    async def _save_when_possible(self) -> None:
        while self._unsaved:
            await asyncio.sleep(SAVE_AGAIN_S)
            async with self._turn:
                with contextlib.suppress(OSError):
                    await self._remember([])

    async def _trust(self, authorities: bytes) -> None:
        path = self._config.tls.authorities
        wanted = keyring.read_certificates(authorities)
        if not _is_issued_by(self._network.certificate, wanted):
            raise Conflict(f"{self._rpc.name} would stop trusting its own certificate's authority.")
        had = keyring.read_certificates(path.read_bytes())
        await self._runtime.offload(write_private, path, authorities)
        self._network.reload()
        if any(authority not in wanted for authority in had):
            # A connection outlives the trust that let it in.
            asyncio.get_running_loop().call_later(ACT_AFTER_S, self._rpc.close)

    def _check_fit(self, pem: bytes) -> None:
        """A certificate that does not work would cut this machine off from the remedy."""
        certificate, own = keyring.read_certificates(pem)[0], self._rpc.identity
        authorities = keyring.read_certificates(self._config.tls.authorities.read_bytes())
        if replace(identity_in(certificate), generation=own.generation) != own:
            raise Invalid(f"That certificate is not for {own.name}.")
        if not _is_issued_by(certificate, authorities):
            raise Conflict(f"{own.name} does not trust that certificate's authority yet.")

    async def _check_installation(self) -> None:
        check = await asyncio.create_subprocess_exec(
            *self._command,
            "--check",
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            _, said = await asyncio.wait_for(check.communicate(), CHECK_TIMEOUT_S)
        except TimeoutError:
            check.kill()
            said = b"checking its configuration took too long"
        if check.returncode != 0:
            cause = said.decode(errors="replace").strip().rpartition("\n")[2]
            raise Conflict(f"{self._rpc.name} would not start again, so it keeps running: {cause}")

    def _leave(self) -> None:
        """Become a new process with the same id, which needs nothing from a service manager."""

        async def leave() -> None:
            await asyncio.sleep(ACT_AFTER_S)
            await self.prepare_to_leave()
            log.info("restarting")
            logging.shutdown()
            stop_sampling()
            os.execv(self._command[0], self._command)

        self._is_leaving = True
        self._runtime.spawn(leave(), "restart")

    async def prepare_to_leave(self) -> None:
        pass

    def _report(self) -> Report:
        certificate, tls = self._network.certificate, self._config.tls
        return Report(
            version=VERSION,
            life=self._life,
            generation=self._network.identity.generation,
            expires_at=NO_END.timestamp(),
            issuer=keyring.common_name(certificate.issuer),
            trusts=keyring.authority_names(tls.authorities.read_bytes()),
            map_version=sum(group.version for group in self._rpc.topology.groups()),
            tls_key=self._network.key.public_key().public_bytes_raw(),
            next_tls_key=keyring.raw_public_key(next_to(tls.key)),
            now=self._runtime.clock.wall(),
            is_dated=certificate.not_valid_after_utc < NO_END,
        )


class NodeCaretaker(Caretaker):
    """A node also has a key for tokens, a replica, and perhaps a certificate for HTTPS."""

    def __init__(
        self,
        node: Node,
        network: TlsNetwork,
        config: NodeConfig,
        path: Path,
        https: HttpsKeys | None,
        briefings: Briefings,
    ) -> None:
        super().__init__(node.homes.rpc, network, config, path)
        self._node, self._token_key, self._briefings = node, config.token_key, briefings
        self.api: HttpServer | None = None
        self.workers: Pool | None = None
        self._use_https(https)
        self._rpc.serve(CARE, lambda _, order: self.obey(order), operators)

    async def _carry_out(self, order: Order) -> None:
        offload, data_dir = self._runtime.offload, self._config.data_dir
        own = self.https if self.https and self.https.is_fleets else None
        match order:
            case orders.MakeKeys() if own:
                await super()._carry_out(order)
                if not (next_key := next_to(own.files[1])).exists():
                    await offload(write_private, next_key, new_web_key()[0])
            case orders.UseCertificates(_, api) if api and own:
                await super()._carry_out(order)
                await offload(keyring.use_certificate, *own.files, api)
                self._use_https(HttpsKeys(*own.files))
            case orders.MakeTokenKey():
                await offload(keyring.make_next_key, self._token_key)
            case orders.UseTokenKey(public_key):
                self._use_token_key(public_key)
            case orders.Brief():
                await offload(self._briefings.keep, order)
            case orders.Upload(offset, data, size):
                await offload(restoring.receive, data_dir, offset, data, size)
            case orders.CheckUpload(sha256):
                await offload(restoring.check_upload, data_dir, self._rpc.group, sha256)
                await self._check_installation()
            case orders.Hold():
                await offload(restoring.hold, data_dir, self._rpc.group, order)
                self._node.homes.replica.withdraw(restoring.WHY_HELD)
            case orders.Restore(revision):
                await self._node.monitoring.receipts.secure()
                if await offload(restoring.release, data_dir, revision) and not self._is_leaving:
                    self._leave()
            case orders.Abandon(revision):
                if await offload(restoring.abandon, data_dir, revision) and not self._is_leaving:
                    self._leave()
            case _:
                await super()._carry_out(order)

    def _reload(self) -> None:
        https = HttpsKeys.of(load_config(self._path, NodeConfig).api)
        if (https is None) != (self.https is None):
            raise Invalid("Only a restart turns HTTPS on or off.")
        super()._reload()
        self._use_https(https)

    def _use_https(self, https: HttpsKeys | None) -> None:
        self.https, gauges, clock = https, self._runtime.gauges, self._runtime.clock
        if https and self.api:
            self.api.tls = https.context
        ends_s = https.ends.timestamp() if https and https.ends < NO_END else math.inf
        gauges["certificate_seconds_left"] = lambda: ends_s - clock.wall()

    def _use_token_key(self, public_key: bytes) -> None:
        key, member = self._token_key, self._rpc.topology.member(self._rpc.name)
        if member is None or public_key not in member.token_keys:
            raise Conflict(f"That key is not in the fleet map at {self._rpc.name} yet.")
        if keyring.raw_public_key(next_to(key)) == public_key:
            next_to(key).touch()  # Its age counts from its first use.
            rename_durably(next_to(key), key)
        if keyring.raw_public_key(key) != public_key:
            raise Conflict(f"{self._rpc.name} does not have that key. Run the command again.")
        self._node.tokens.rotate(key_from_pem(key.read_bytes()))

    async def prepare_to_leave(self) -> None:
        if self.api and self.workers:
            await asyncio.gather(self.api.drain(), self.workers.close())
        with contextlib.suppress(TimeoutError, SkerryError):
            await asyncio.wait_for(self._node.homes.replica.hand_over(), HAND_OVER_TIMEOUT_S)

    def _report(self) -> Report:
        https, report = self.https, super()._report()
        api_key = https.files[1] if https and https.is_fleets else None
        return replace(
            report,
            expires_at=(https.ends if https else NO_END).timestamp(),
            is_dated=report.is_dated or bool(https and https.is_fleets and https.ends < NO_END),
            next_api_key=keyring.pem_public_key(next_to(api_key)) if api_key else None,
            token_key=keyring.raw_public_key(self._token_key),
            token_key_age_s=self._runtime.clock.wall() - self._token_key.stat().st_mtime,
            next_token_key=keyring.raw_public_key(next_to(self._token_key)),
        )


def _is_issued_by(certificate: x509.Certificate, authorities: list[x509.Certificate]) -> bool:
    for authority in authorities:
        with contextlib.suppress(ValueError, TypeError, InvalidSignature):
            certificate.verify_directly_issued_by(authority)
            return True
    return False
