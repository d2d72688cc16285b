"""What an archive is made of. Fields are positional: add new ones last, with a default.

A piece has the log's next entries. During a *sweep* it also has the next keys of the state, so the
pieces from the start of a finished sweep onward are a whole archive, and all before them can go.

A *run* is what one leader seals with one key. Its first piece in each file has a preface, which
that leader signs, and which gives the key to the group's nodes and the fleet's authority alone.
So a piece costs no signature, and its holder can neither read nor alter it.
"""

from contextlib import suppress
from typing import Annotated
from zlib import crc32

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from skerry.net.channel import MALFORMED
from skerry.net.key_agreement import private_form, public_form
from skerry.net.rpc import Rpc
from skerry.net.signatures import signer_of
from skerry.net.topology import group_of
from skerry.store.frames import Damaged

KEY_BYTES, NONCE_BYTES = 32, 12
_ONCE = bytes(NONCE_BYTES)
_PURPOSE = b"skerry archive 1\n"
_encode = msgspec.msgpack.Encoder().encode

# A holder sends these back, and sums of them must still fit in a message.
Number = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
# A piece's run, and its serial number in that run.
PieceId = tuple[Number, Number]


class Label(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The part of a piece that its holder can read. It describes the archive that ends with it."""

    id: PieceId = (0, 0)
    # None if it starts an archive afresh.
    follows: PieceId | None = None
    begins_sweep: bool = False
    ends_sweep: bool = False
    is_whole: bool = False
    # Of the last entry. An epoch begins with a restore, and when a site goes on after a power cut.
    epoch: Number = 0
    revision: Number = 0
    index: Number = 0
    term: Number = 0
    # Since the latest sweep began.
    state_bytes: Number = 0
    log_bytes: Number = 0
    # A checksum of the keys that can open the latest finished sweep.
    readers: Number = 0
    # The revision of the last transaction. Elections take revisions too.
    written: Number = 0

    @property
    def rank(self) -> tuple[int, int]:
        """The greater is the newer."""
        return self.epoch, self.revision


EMPTY = Label()


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    label: Label
    preface: bytes
    sealed: bytes


# It is stored nowhere, and only has its holder try whether its disk takes a write promptly.
TRIAL = Piece(EMPTY, b"", b"")


class Content(msgspec.Struct, frozen=True, array_like=True, gc=False):
    # As the log holds them.
    effects: list[bytes]
    # As they are after those.
    pairs: dict[bytes, bytes]
    voters: tuple[str, ...]


class _Statement(msgspec.Struct, frozen=True, array_like=True):
    run: int
    # An X25519 key of this run's own, and the run's key as it is sealed to each reader's.
    public_key: bytes
    sealed: dict[bytes, bytes]


class _Preface(msgspec.Struct, frozen=True, array_like=True):
    statement: bytes
    credential: bytes
    signature: bytes


def readers_of(rpc: Rpc) -> list[bytes]:
    members = rpc.topology.group(rpc.group).members
    of_nodes = (key for member in members for key in member.token_keys)
    return sorted({*rpc.network.authority_keys, *of_nodes})


def _wrapper(shared_secret: bytes, public_key: bytes, reader: bytes) -> AESGCM:
    """It seals one key. The library's HPKE draws its own random numbers, which no seed replays."""
    info = _PURPOSE + public_key + reader
    return AESGCM(HKDF(SHA256(), KEY_BYTES, None, info).derive(shared_secret))


class Sealer:
    """One run. Its key is in this process's memory only, so no nonce is used twice."""

    def __init__(self, rpc: Rpc) -> None:
        network, secret_bytes, readers = rpc.network, rpc.runtime.secret_bytes, readers_of(rpc)
        self.run, self._serial = 1 + int.from_bytes(secret_bytes(7)), 0
        self.reader_keys, self.readers = readers, crc32(b"".join(readers))
        self.credential = network.credential
        key = secret_bytes(KEY_BYTES)
        self._encrypt = AESGCM(key).encrypt
        own = X25519PrivateKey.from_private_bytes(secret_bytes(KEY_BYTES))
        public_key, sealed = own.public_key().public_bytes_raw(), {}
        for reader in readers:
            # A member's key that is no sound point opens nothing, and must not stop the archives.
            with suppress(ValueError):
                wrapper = _wrapper(own.exchange(public_form(reader)), public_key, reader)
                sealed[reader] = wrapper.encrypt(_ONCE, key, None)
        statement = _encode(_Statement(self.run, public_key, sealed))
        signature = network.key.sign(_PURPOSE + statement)
        self._preface = _encode(_Preface(statement, self.credential, signature))

    def next_id(self) -> PieceId:
        self._serial += 1
        return self.run, self._serial

    def seal(self, label: Label, content: Content) -> Piece:
        is_first = label.begins_sweep or not label.follows or label.follows[0] != self.run
        sealed = self._encrypt(label.id[1].to_bytes(NONCE_BYTES), _encode(content), _encode(label))
        return Piece(label, self._preface if is_first else b"", sealed)


class Opener:
    """For one group's pieces, in their order. `keys` are private token keys or authorities'.

    A signer that has been revoked since still counts, as replacing a lost node revokes it.
    """

    def __init__(self, rpc: Rpc, group: str, keys: list[Ed25519PrivateKey]) -> None:
        self.group, self._network, self._keys = group, rpc.network, keys
        self._ciphers: dict[int, AESGCM] = {}

    def open(self, piece: Piece) -> Content:
        label = piece.label
        run, serial = label.id
        try:
            if piece.preface:
                self._read_preface(msgspec.msgpack.decode(piece.preface, type=_Preface))
            cipher = self._ciphers[run]
            plain = cipher.decrypt(serial.to_bytes(NONCE_BYTES), piece.sealed, _encode(label))
        except (*MALFORMED, InvalidTag, KeyError):
            raise Damaged("A piece of it has been altered.") from None
        return msgspec.msgpack.decode(plain, type=Content)

    def _read_preface(self, preface: _Preface) -> None:
        statement = preface.statement
        by = signer_of(self._network, preface.credential, preface.signature, _PURPOSE + statement)
        if by is None or by.role != "site" or group_of(by.name) != self.group:
            raise Damaged(f"No node of {self.group} signed it under the fleet's present authority.")
        stated = msgspec.msgpack.decode(statement, type=_Statement)
        for own in self._keys:
            if sealed := stated.sealed.get(reader := own.public_key().public_bytes_raw()):
                theirs = X25519PublicKey.from_public_bytes(stated.public_key)
                wrapper = _wrapper(private_form(own).exchange(theirs), stated.public_key, reader)
                self._ciphers[stated.run] = AESGCM(wrapper.decrypt(_ONCE, sealed, None))
                return
        raise Damaged("It is sealed to keys that have been replaced since.")
