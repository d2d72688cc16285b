"""The way back for a machine that the fleet no longer accepts, and so cannot give orders to."""

import os
from pathlib import Path

from skerry.net.certificates import identity_in, key_to_pem
from skerry.node.care import fleet_map, keyring
from skerry.node.care.web_certificates import is_from_a_fleet
from skerry.node.config import AgentConfig, NodeConfig, ProcessConfig, load_config
from skerry.node.private_files import write_private
from skerry.operator.install.enrolment_service import Token, apply
from skerry.operator.install.machine import MachineKeys
from skerry.runtime.errors import Conflict, Forbidden, Invalid


def rejoin(config_path: Path, token: Token) -> str:
    """Returns the machine's name."""
    config = _either_config(config_path)
    tls = config.tls
    name = identity_in(keyring.read_certificates(tls.certificate.read_bytes())[0]).name
    if tls.key.stat().st_uid != os.geteuid():
        raise Forbidden(f"Run this as the user who owns {tls.key}. The token was not used.")
    keys = MachineKeys()
    welcome = apply(token, keys.application(token.secret))
    grant = welcome.grant
    if grant.machine.name != name:
        raise Conflict(
            f"That token was for {grant.machine.name}, and this is {name}. Nothing was changed "
            f"here, but {grant.machine.name} now needs a new token as well."
        )
    fleet_map.remember(config, welcome.fleet_map)
    write_private(tls.authorities, grant.authorities)
    if isinstance(config, NodeConfig):
        write_private(config.token_key, key_to_pem(keys.token))
        keyring.next_to(config.token_key).unlink(missing_ok=True)
    if (api_files := _fleet_api_files(config)) and grant.api_certificate:
        write_private(keyring.next_to(api_files[1]), keys.api_pem)
        keyring.use_certificate(*api_files, grant.api_certificate)
    write_private(keyring.next_to(tls.key), key_to_pem(keys.tls))
    keyring.use_certificate(tls.certificate, tls.key, grant.certificate)
    return name


def _fleet_api_files(config: ProcessConfig) -> tuple[Path, Path] | None:
    """The HTTPS certificate and key, unless they are from an authority other than the fleet's."""
    api = config.api if isinstance(config, NodeConfig) else None
    if api is None or api.certificate is None or api.key is None:
        return None
    certificate = keyring.read_certificates(api.certificate.read_bytes())[0]
    return (api.certificate, api.key) if is_from_a_fleet(certificate) else None


def _either_config(path: Path) -> ProcessConfig:
    try:
        return load_config(path, AgentConfig)
    except Invalid:
        return load_config(path, NodeConfig)
