"""A rotation revokes the old certificate, so the new one must outlive a power cut."""

import os
import stat

from skerry.node.care import keyring
from skerry.node.private_files import write_private


def test_new_keys_and_certificates_are_in_a_synced_directory_when_the_call_returns(
    tmp_path, monkeypatch
):
    def present():
        return {path.name: path.read_bytes() for path in tmp_path.iterdir()}

    def fsync(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            synced.append(present())

    synced = []
    monkeypatch.setattr(os, "fsync", fsync)
    certificate, key = tmp_path / "tls.crt", tmp_path / "tls.key"
    for path in (key, certificate):
        write_private(path, b"old")
        write_private(keyring.next_to(path), b"new")
        assert synced[-1] == present()
    keyring.settle(certificate, key)
    assert synced[-1] == {"tls.crt": b"new", "tls.key": b"new"}
