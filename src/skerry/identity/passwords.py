"""Password hashing: off the event loop, a few at a time, and shed when too many wait.

scrypt gives 64 bytes. The first 32 are the stored digest, and the rest are the private key that
signs the secret's logins. Its last step is PBKDF2, which keys an HMAC with the secret and salts
each half differently, so the digest tells nothing about the key (journal/design/signed-logins.md).

A change of a password ends access, so no storm of logins may refuse it. It is `urgent_for` the user
who is known to ask for it. Such hashes have a thread of their own, on which users take turns.
"""

import asyncio
import hashlib
import hmac
import re
from collections import Counter
from weakref import WeakValueDictionary

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.models.directory import SecretHash
from skerry.runtime import Runtime
from skerry.runtime.errors import Invalid, Overloaded

DEFAULT_COST = 14
"""scrypt with N = 2**14 and r = 8, which takes 16 MiB."""
RANDOM_SECRET_COST = 1
"""A secret that nobody chose cannot be guessed, so it needs no stretching."""
MAX_PASSWORD_CHARS = 4096
MAX_HASHING = 2
MAX_WAITING = 64
# On a slow machine a full queue would use up a request's time, and its write would end in doubt.
MAX_WAIT_S = 3.0
MAX_WAITING_PER_ACCOUNT = 8
MAX_REMEMBERED = 4096
_RANDOM = re.compile(r"[0-9a-f]{32,}")
FEWEST_RANDOM_DIGITS = 8


def is_random(password: str) -> bool:
    """Whether it looks as Skerry's own do, and as `openssl rand -hex 16` prints one."""
    return bool(_RANDOM.fullmatch(password)) and len(set(password)) >= FEWEST_RANDOM_DIGITS


class Passwords:
    def __init__(self, runtime: Runtime, cost: int = DEFAULT_COST) -> None:
        self._runtime, self._cost = runtime, cost
        self._threads = asyncio.Semaphore(MAX_HASHING)
        self._urgent_thread = asyncio.Lock()
        self._urgent_turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._running: dict[bytes, asyncio.Task[bytes | None]] = {}
        self._running_for: Counter[bytes] = Counter()
        # The stock client logs in for every command, so right answers are remembered, under a
        # key that never leaves this process. Each one's login key is masked by the password.
        self._memory_key = runtime.secret_bytes(32)
        self._known_good: dict[bytes, bytes] = {}

    async def hash(
        self, password: str, cost: int | None = None, urgent_for: str | None = None
    ) -> SecretHash:
        if not 0 < len(password) <= MAX_PASSWORD_CHARS:
            raise Invalid(f"A password must have 1 to {MAX_PASSWORD_CHARS} characters.")
        salt, cost = self._runtime.secret_bytes(16), cost or self._cost
        derived = await self._derive(salt, password, salt, cost, urgent_for)
        key = Ed25519PrivateKey.from_private_bytes(derived[32:])
        login_key = key.public_key().public_bytes_raw()
        return SecretHash(cost, salt, derived[:32], login_key, is_random(password))

    async def matches(
        self, password: str, stored: SecretHash | None, urgent_for: str | None = None
    ) -> bool:
        return await self.login_key(password, stored, urgent_for) is not None

    async def login_key(
        self, password: str, stored: SecretHash | None, urgent_for: str | None = None
    ) -> Ed25519PrivateKey | None:
        """None if the password is wrong."""
        if stored is None or len(password) > MAX_PASSWORD_CHARS:
            return None
        keyed = hmac.digest(self._memory_key, stored.digest + _utf8(password), "sha512")
        attempt, mask = keyed[:32], keyed[32:]
        if (masked := self._known_good.get(attempt)) is None:
            derived = await self._derive(attempt, password, stored.salt, stored.cost, urgent_for)
            if not hmac.compare_digest(derived[:32], stored.digest):
                return None
            if len(self._known_good) >= MAX_REMEMBERED:
                del self._known_good[next(iter(self._known_good))]
            masked = self._known_good[attempt] = _xor(derived[32:], mask)
        return Ed25519PrivateKey.from_private_bytes(_xor(masked, mask))

    async def _derive(
        self, attempt: bytes, password: str, salt: bytes, cost: int, urgent_for: str | None
    ) -> bytes:
        """Equal attempts share one hash. It runs to its end, so giving up frees no thread early."""
        if urgent_for is not None:
            turn = self._urgent_turns.setdefault(urgent_for, asyncio.Lock())
            async with turn, self._urgent_thread:
                return await self._runtime.offload(_scrypt, _utf8(password), salt, cost)
        if attempt not in self._running:
            is_full = len(self._running) >= MAX_WAITING
            if is_full or self._running_for[salt] >= MAX_WAITING_PER_ACCOUNT:
                raise self._overloaded()
            self._running_for[salt] += 1
            work = self._in_turn(attempt, password, salt, cost)
            self._running[attempt] = self._runtime.spawn(work, "hash a password")
        if (digest := await asyncio.shield(self._running[attempt])) is None:
            raise self._overloaded()
        return digest

    def _overloaded(self) -> Overloaded:
        self._runtime.counts["logins_shed"] += 1
        return Overloaded("Too many passwords are being checked here. Try again shortly.")

    async def _in_turn(self, attempt: bytes, password: str, salt: bytes, cost: int) -> bytes | None:
        now = self._runtime.clock.monotonic
        too_late_at = now() + MAX_WAIT_S
        try:
            async with self._threads:
                if now() > too_late_at:
                    return None
                self._runtime.counts["passwords_hashed"] += 1
                return await self._runtime.offload(_scrypt, _utf8(password), salt, cost)
        finally:
            del self._running[attempt]
            self._running_for -= Counter([salt])


def _scrypt(password: bytes, salt: bytes, cost: int) -> bytes:
    return hashlib.scrypt(password, salt=salt, n=1 << cost, r=8, p=1, maxmem=256 << 20, dklen=64)


def _xor(one: bytes, other: bytes) -> bytes:
    return (int.from_bytes(one) ^ int.from_bytes(other)).to_bytes(len(one))


def _utf8(text: str) -> bytes:
    return text.encode(errors="surrogatepass")
