import subprocess
import sys

from skerry.lab.bench import usage

SPIN = "import time\nwhile time.process_time() < 0.5: pass\nprint(flush=True)\ninput()"


def test_a_process_that_sends_load_is_counted_once():
    empty = {"sites": [], "regions": []}
    before = usage.cpu_seconds(usage.pids_by_role(empty))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", SPIN], **pipes) as sender:
        sender.stdout.readline()
        after = usage.cpu_seconds(usage.pids_by_role(empty, [sender.pid]))
        sender.communicate(b"\n")

    assert 0.4 < sum(after.values()) - sum(before.values()) < 0.9
