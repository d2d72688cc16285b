"""What must be true of every run, whatever its faults."""


class Violation(AssertionError):
    """A broken promise. `promise` is a short fixed name, by which failures are grouped."""

    def __init__(self, promise: str, evidence: str) -> None:
        super().__init__(f"{promise}: {evidence}")
        self.promise = promise
