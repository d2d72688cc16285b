"""The memory that a busy node shares with its workers (journal/design/commons.md)."""

from mmap import mmap

from skerry.native import Memo, Ring

# A page is given memory only once it is written.
COMMONS_BYTES = 160 << 20
# A worker has a desk, with a mailbox for each of the others.
DESKS, MAILBOX_BYTES = 8, 512 << 10
MAIL_BYTES = DESKS * DESKS * MAILBOX_BYTES
ROW_SLOT_BYTES, ANSWER_SLOT_BYTES = 3 << 10, 16 << 10


class Commons:
    def __init__(self, memory: mmap) -> None:
        self._mail, whole = memoryview(memory)[:MAIL_BYTES], memoryview(memory)[MAIL_BYTES:]
        part = len(whole) // 16
        # The node's posts, which only it writes.
        self.board = Ring(whole[:part])
        # Listing indexes' recent answers.
        self.answers = Memo(whole[part : 4 * part], ANSWER_SLOT_BYTES)
        # What is made from a stored row. A key ends with the whole row, so no value can be stale.
        self.rows = Memo(whole[4 * part :], ROW_SLOT_BYTES)

    def mailbox(self, sender: int, receiver: int) -> Ring:
        return Ring(self._mail[(sender * DESKS + receiver) * MAILBOX_BYTES :][:MAILBOX_BYTES])
