"""Starts a worker process. Only a node runs this."""

import ctypes
import gc
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1


def main(version: str, node_pid: str, *arguments: str) -> None:
    # The kernel ends it with its node, even if it is frozen then. The imports take half a second or
    # more, so they come afterwards.
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() == int(node_pid):
        gc.disable()
        from skerry.node.workers.program import run

        run(version, *arguments)


if __name__ == "__main__":
    main(*sys.argv[1:])
