"""Breadth-first search, so that a broken promise comes with a shortest story."""

import gc
from collections import deque

from verification.escrow.stage import Broken


def explore(model):
    """Returns how many states there are. Raises Broken, with the steps that lead there."""
    # Nothing here makes a cycle, and looking for one takes longer than the search.
    gc.disable()
    parents, queue = {model.start: None}, deque([model.start])
    while queue:
        state = queue.popleft()
        try:
            model.check(state)
            for _, after in model.moves(state):
                if after not in parents:
                    parents[after] = state
                    queue.append(after)
        except Broken as broken:
            story = []
            while (before := parents[state]) is not None:
                story.append(next(move for move, to in model.moves(before) if to == state))
                state = before
            steps = "; ".join(" ".join(map(str, move)) for move in reversed(story))
            raise Broken(*broken.args, f"after: {steps}") from None
    return len(parents)


class Numbering(list):
    """Gives each distinct value a small number, which is quick to hash and to cache by."""

    def __init__(self):
        super().__init__()
        self._numbers = {}

    def number(self, value):
        number = self._numbers.setdefault(repr(value), len(self))
        if number == len(self):
            self.append(value)
        return number
