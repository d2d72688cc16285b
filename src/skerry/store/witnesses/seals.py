"""A witness can repeat the replicas' numbers, but cannot make any up.

Each number that it is told comes with a seal. The key is in the entry that names the witnesses, so
every replica that asks them has it, and no host does.
"""

import hmac

from msgspec.structs import replace

from skerry.store.messages import Statement

KEY_BYTES = SEAL_BYTES = 16


def sealed(statement: Statement, key: bytes) -> Statement:
    seals = {label: _seal(key, label, number) for label, number in _numbers(statement).items()}
    return replace(statement, seals=seals)


def is_genuine(statement: Statement, key: bytes) -> bool:
    # Witnesses that were named with no key are replaced by the first leader that finds them.
    return not key or all(
        hmac.compare_digest(statement.seals.get(label, b""), _seal(key, label, number))
        for label, number in _numbers(statement).items()
    )


def seals_of_the_highest(stored: Statement, told: Statement) -> dict[str, bytes]:
    held = _numbers(stored)
    risen = {label for label, number in _numbers(told).items() if number > held.get(label, -1)}
    return stored.seals | {label: seal for label, seal in told.seals.items() if label in risen}


def _numbers(statement: Statement) -> dict[str, int]:
    numbers = {"term": statement.term} if statement.term else {}
    numbers |= {f"incarnation {name}": n for name, n in statement.incarnations.items()}
    return numbers | {f"ticket {name}": n for name, n in statement.left_out.items()}


def _seal(key: bytes, label: str, number: int) -> bytes:
    return hmac.digest(key, f"{number} {label}".encode(), "sha256")[:SEAL_BYTES]
