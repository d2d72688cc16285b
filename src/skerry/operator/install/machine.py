"""A machine's side of enrolment. Its private keys are made here, and never leave."""

from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.net.addresses import EVERY_INTERFACE
from skerry.net.certificates import key_to_pem
from skerry.node.care.web_certificates import new_web_key
from skerry.node.config import (
    AgentConfig,
    Api,
    NodeConfig,
    Tls,
    is_loopback,
    parse_address,
    save_config,
)
from skerry.node.private_files import make_private_directory, write_private
from skerry.node.process import open_boot_memory
from skerry.node.version import VERSION
from skerry.operator.install.enrolment import Application, Grant
from skerry.runtime import real_runtime
from skerry.runtime.disk import DirectoryDisk
from skerry.store import init_replica

CONFIG_FILE = "skerry.toml"
FLEET_MAP_FILE = "fleet.json"


class MachineKeys:
    def __init__(self) -> None:
        self.tls = Ed25519PrivateKey.generate()
        self.token = Ed25519PrivateKey.generate()
        self.api_pem, self._api_public_pem = new_web_key()

    def application(self, secret: bytes) -> Application:
        tls, token = (key.public_key().public_bytes_raw() for key in (self.tls, self.token))
        return Application(secret, tls, token, self._api_public_pem, VERSION)


async def install(
    grant: Grant, keys: MachineKeys, directory: Path, data_dir: Path, **settings: Any
) -> NodeConfig | AgentConfig:
    """Write a machine's keys and configuration, and start a founder's replica.

    `settings` replace the defaults in the configuration.
    """
    directory = make_private_directory(directory).absolute()
    machine = grant.machine

    def save(name: str, data: bytes) -> Path:
        write_private(directory / name, data)
        return directory / name

    defaults: dict[str, Any] = {
        "data_dir": make_private_directory(data_dir).absolute(),
        "fleet_map": directory / FLEET_MAP_FILE,
        "tls": Tls(
            authorities=save("authorities.crt", grant.authorities),
            certificate=save("tls.crt", grant.certificate),
            key=save("tls.key", key_to_pem(keys.tls)),
        ),
    }
    config: NodeConfig | AgentConfig
    if machine.role == "agent":
        defaults["driver"] = "fake" if grant.is_for_fake_lab else "libvirt"
        config = AgentConfig(hosts=machine.hosts, **defaults | settings)
    else:
        defaults["listen"] = listen_address(machine.address)
        defaults["token_key"] = save("token.key", key_to_pem(keys.token))
        if grant.api_certificate is not None:
            defaults["api"] = Api(
                listen=listen_address(urlsplit(machine.api).netloc),
                url=machine.api,
                certificate=save("api.crt", grant.api_certificate),
                key=save("api.key", keys.api_pem),
            )
        elif machine.api:
            defaults["api"] = Api(listen=urlsplit(machine.api).netloc, url=machine.api)
        config = NodeConfig(**defaults | settings)
        if grant.founders:
            disk, boot_memory = DirectoryDisk(config.data_dir), open_boot_memory(config)
            await init_replica(disk, boot_memory, machine.group, grant.founders, real_runtime())
    save_config(directory / CONFIG_FILE, config)
    return config


def listen_address(advertised: str) -> str:
    """Every interface, unless it is loopback: an advertised name may be a NAT's or a proxy's."""
    host, port = parse_address(advertised)
    return advertised if is_loopback(host) else f"{EVERY_INTERFACE}:{port}"
