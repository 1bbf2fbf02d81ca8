"""A hostile peer of a stream: it spoils TLS, or speaks TLS properly and spoils what is inside."""

import contextlib
import ssl
from functools import cache

from websockets.frames import Frame, Opcode

from lanternfish.runtime.streams import framing
from lanternfish.runtime.streams.framing import Framing
from lanternfish.runtime.streams.proxy import Proxy, Tunnel
from lanternfish.wire import Malformed
from lanternfish.wire.sizes import CELL_SIZE
from tests.fuzz.script import PAUSES, Script

KEY, ADDRESS = bytes(32), ("192.0.2.1", 7400)
server_context = cache(framing.make_server_context)


def stream(script: Script) -> None:
    client, server = Framing.dial(ADDRESS, KEY), Framing.accept(server_context(), KEY)
    is_client_hostile = script.flag()
    attacker, victim = (client, server) if is_client_hostile else (server, client)
    clock = [0.0]

    def deliver(data: bytes) -> None:
        clock[0] += script.pick(PAUSES)
        cut = script.byte()
        for cell, lag_s in victim.receive(data[:cut], clock[0]) + victim.receive(data[cut:], clock[0]):
            assert len(cell) == CELL_SIZE and type(cell) is bytes and 0 < lag_s <= framing.MAX_LAG_S + 1e-6
        if victim.is_open:
            attacker.receive(victim.send([bytes(CELL_SIZE)], clock[0]), clock[0])
        attacker.receive(victim.take_output(), clock[0])

    def say(plaintext: bytes) -> None:
        with contextlib.suppress(ssl.SSLError):
            attacker._tls.write(plaintext)
        deliver(attacker.take_output())

    def send_frame() -> None:
        body = script.number(4).to_bytes(4) + bytes(CELL_SIZE * script.pick((1, 1, 2, 12, 13, 0)))
        opcode = script.pick((Opcode.BINARY, Opcode.BINARY, *Opcode))
        is_control = opcode >= Opcode.CLOSE
        frame = Frame(opcode, script.blob() if is_control else body, is_control or not script.flag())
        say(script.spoil(frame.serialize(mask=is_client_hostile)))

    honest_output = attacker._websocket.data_to_send
    attacker._websocket.data_to_send = lambda: list(map(script.spoil, honest_output()))
    with contextlib.suppress(Malformed, OSError):
        if not is_client_hostile and script.flag():
            victim = Tunnel(Proxy(ADDRESS, ""), ADDRESS, victim)
            victim.take_output()
            deliver(script.spoil(b"HTTP/1.1 200 Connection established\r\n\r\n"))
        for _ in range(3):
            data = attacker.take_output()
            deliver(script.spoil(data) if script.byte() > 240 else data)
        script.play(send_frame, send_frame, lambda: say(script.blob()), lambda: deliver(script.blob()))
    victim.close()
