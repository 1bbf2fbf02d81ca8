"""Writes every IP packet that this host sends or receives to stdout, in pcap format, until it is killed."""

import socket
import struct
import sys
import time

ETH_P_ALL, SO_RCVBUFFORCE, LINKTYPE_RAW = 3, 33, 101

with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as tap:
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    tap.bind((sys.argv[1], ETH_P_ALL))
    sys.stdout.buffer.write(struct.pack("IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, LINKTYPE_RAW))
    while True:
        sys.stdout.buffer.flush()
        packet = tap.recv(65535)
        seconds, micros = divmod(time.time_ns() // 1000, 1_000_000)
        sys.stdout.buffer.write(struct.pack("IIII", seconds, micros, len(packet), len(packet)) + packet)
