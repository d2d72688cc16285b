import json
import subprocess
import sys

from skerry.lab.bench import machines
from skerry.lab.folder import Folder

SPIN = """
import time
input()
until = time.process_time() + 0.5
while time.process_time() < until: pass
print(flush=True)
input()
"""


def test_a_process_that_sends_load_is_counted_once(tmp_path):
    empty = {"sites": [], "regions": [], "agents": [], "relays": []}
    Folder(tmp_path).cluster.write_text(json.dumps(empty))
    Folder(tmp_path).fleet_map.write_text("[]")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([sys.executable, "-c", SPIN], **pipes) as sender:
        before = machines.read(tmp_path, [sender.pid])
        sender.stdin.write(b"\n")
        sender.stdout.readline()
        after = machines.read(tmp_path, [sender.pid])
        sender.communicate(b"\n")

    assert 0.4 < machines.between(before, after).cores()["load"] * (after.at - before.at) < 0.9
