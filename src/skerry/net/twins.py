"""Serves once a call that was sent over two links, and answers it on both.

TCP takes a round trip and 200 ms to replace a lost packet, so an urgent call is sent twice. Both
copies go between the same two processes and arrive together, so the second wakes nobody. Only
calls that are safe to repeat are sent so, and a caller believes the refusal of one with effects
only when it has come on both links. So forgetting a call here costs work, never a right answer.
"""

from skerry.net.channel import PONG, Channel, Envelope

MAX_UNPAIRED = 1024
# Three packets. Pages of a listing are larger, and sending them twice would double a site's bytes.
MAX_TWIN_ANSWER_BYTES = 4300


class Twins:
    def __init__(self) -> None:
        # The second copy's link or the answer, whichever came first.
        self._unpaired: dict[tuple[str, int], Channel | bytes | None] = {}

    def is_second(self, channel: Channel, envelope: Envelope) -> bool:
        key, unpaired = (channel.peer.name, envelope.twin), self._unpaired
        if key not in unpaired:
            if len(unpaired) >= MAX_UNPAIRED:
                del unpaired[next(iter(unpaired))]
            unpaired[key] = None
            return False
        if isinstance(answer := unpaired[key], bytes):
            del unpaired[key]
            channel.send(answer)
        else:
            unpaired[key] = channel
        return True

    def answer(self, channel: Channel, envelope: Envelope, frame: bytes) -> None:
        channel.answer(frame)
        if envelope.twin:
            self.answer_second(channel, envelope, frame)

    def answer_second(self, channel: Channel, envelope: Envelope, frame: bytes) -> None:
        if (key := (channel.peer.name, envelope.twin)) not in self._unpaired:
            return
        if len(frame) > MAX_TWIN_ANSWER_BYTES:
            frame = PONG  # The other link is owed a sign of life.
        if isinstance(second := self._unpaired[key], Channel):
            del self._unpaired[key]
            second.send(frame)
        else:
            self._unpaired[key] = frame
