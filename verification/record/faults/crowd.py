"""Lists all servers at one node as fast as it answers: `crowd.py HOST:PORT TOKEN SECONDS`."""

import http.client
import sys
import threading
import time


def list_until(host: str, token: str, end: float) -> None:
    while time.time() < end:
        try:
            link = http.client.HTTPConnection(host, timeout=5)
            while time.time() < end:
                link.request(
                    "GET",
                    "/compute/v2.1/servers/detail?all_tenants=1",
                    headers={"X-Auth-Token": token},
                )
                link.getresponse().read()
        except (OSError, http.client.HTTPException):
            time.sleep(0.05)


if __name__ == "__main__":
    arguments = sys.argv[1], sys.argv[2], time.time() + float(sys.argv[3])
    for _ in range(8):
        threading.Thread(target=list_until, args=arguments).start()
