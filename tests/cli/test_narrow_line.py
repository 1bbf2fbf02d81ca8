import contextlib
import select
import socket
import threading

import pytest

from lanternfish.directory import Network


@contextlib.contextmanager
def line_to(address, longest):
    """Yields the address of a UDP proxy that forwards only datagrams below a size limit."""

    def forward():
        caller = None
        while not done.is_set():
            if select.select([sock], [], [], 0.05)[0]:
                datagram, source = sock.recvfrom(2000)
                caller = caller if source == address else source
                if len(datagram) <= longest:
                    sock.sendto(datagram, caller if source == address else address)

    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind((address[0], 0))
        done, thread = threading.Event(), threading.Thread(target=forward)
        thread.start()
        try:
            yield "{}:{}".format(*sock.getsockname())
        finally:
            done.set()
            thread.join()


@pytest.mark.parametrize(("longest", "advice"), [(1200, "Raise the MTU"), (0, "blocks outgoing UDP")])
def test_the_doctor_tells_a_narrow_line_from_blocked_udp(newcomer, network_file, longest, advice):
    [authority] = Network.parse(network_file.read_text()).authorities
    with line_to(authority.address, longest) as address:
        network = Network.create([f"{authority.key.as_text}@{address}"], testing=True)
        (newcomer.folder / "net").write_text(network.to_toml())
        done = newcomer.run("doctor", "--network", "net", "--patience", "10")
    assert done.returncode == 1
    assert advice in done.stdout
