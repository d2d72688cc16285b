"""A machine that enrols while the authority is replaced ends up under the new one."""

import asyncio
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.node.care import keyring
from skerry.node.care.orders import Trust, UseCertificates
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.operator.repair.certificates import rotate_authority
from skerry.runtime.errors import Unavailable
from tests.node.test_building_a_site import UnbuiltFleet, enrol
from tests.node.test_enrolment import EXAMPLE

# Each machine gets both authorities, an inspection, keys, a certificate, the new authority.
ORDERS = 5


class Hosts(UnbuiltFleet):
    """Agents that keep what they are given. `service` is the register as `fleet serve` has it."""

    def __init__(self, register, service, late_after):
        super().__init__(register)
        self.service, self.orders_left = SimpleNamespace(register=service), late_after
        self.certificates, self.trusts = {}, {}
        self.admit("oslo-host-01")

    def admit(self, name):
        grant = enrol(self.service, name)
        self.certificates[name], self.trusts[name] = grant.certificate, grant.authorities

    def issuer(self, name):
        return keyring.common_name(keyring.read_certificates(self.certificates[name])[0].issuer)

    def reload_own_certificates(self):
        pass

    async def order(self, machine, order):
        self.orders_left -= 1
        if not self.orders_left:
            self.admit("oslo-host-02")
        match order:
            case Trust(authorities):
                self.trusts[machine.name] = authorities
            case UseCertificates(certificate):
                self.certificates[machine.name] = certificate
        key = Ed25519PrivateKey.generate().public_key().public_bytes_raw()
        issuer = self.issuer(machine.name)
        return SimpleNamespace(
            issuer=issuer, is_dated=False, tls_key=None, next_tls_key=key, next_api_key=None
        )


@pytest.mark.parametrize("late_after", range(1, ORDERS + 2))
def test_a_rotation_that_ends_has_left_no_machine_out(tmp_path, late_after):
    path = tmp_path / "fleet"
    with Register.create(path, read_inventory(EXAMPLE)) as register, Register(path) as service:
        crew = Hosts(register, service, late_after)
        try:
            asyncio.run(rotate_authority(crew, abandon=False))
        except Unavailable as refusal:
            assert "oslo-host-02 enrolled meanwhile" in refusal.message
            asyncio.run(rotate_authority(crew, abandon=False))
        if late_after > ORDERS:
            crew.admit("oslo-host-02")
        (new,) = keyring.authority_names(register.tls.authorities.read_bytes())
        for name in ("oslo-host-01", "oslo-host-02"):
            assert (crew.issuer(name), keyring.authority_names(crew.trusts[name])) == (new, [new])
