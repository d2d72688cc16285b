import socket

import pytest

from skerry.lab.reservations import held_port


@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2", "::1"])
def test_a_held_port_goes_only_to_the_server_that_names_it(host):
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    held = {held_port() for _ in range(20)}
    assert len(held) == 20
    # Were the ports free, about 15 of these would get one.
    for _ in range(5000):
        with socket.create_server((host, 0), family=family) as stranger:
            assert stranger.getsockname()[1] not in held
    address = host, held.pop()
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(address)
    with socket.create_server(address, family=family), socket.create_connection(address):
        pass
