"""The options of the sockets that carry cells over TCP."""

import socket
import sys

import pytest

from lanternfish.system.tcp import tune_for_cells
from lanternfish.wire.sizes import MTU

IPV6_AND_TCP_HEADER_BYTES = 60


@pytest.mark.skipif(sys.platform != "linux", reason="other systems may refuse the option")
def test_a_reader_makes_the_other_end_send_packets_no_larger_than_cells():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket() as reader:
        tune_for_cells(reader)
        reader.connect_ex(server.getsockname())
        with server.accept()[0] as other_end:
            assert (
                other_end.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + IPV6_AND_TCP_HEADER_BYTES <= MTU
            )
