"""Measures the processor time that one data cell costs each end of a connection.

Encryption and acknowledgements are included.
"""

import time
from collections import deque
from random import Random

from lanternfish.crypto import SessionKeys
from lanternfish.host import Host, no_op_callback
from lanternfish.transport import Receiver, Sender
from lanternfish.wire.sizes import TRANSPORT_MESSAGE_SIZE

RATE = 20_000  # The connection's rate in cells per second of virtual time.
BATCH = 100
DELAY_BATCHES = 10
LOSS = 0.1


def main() -> None:
    random = Random(1)
    host, down, up, message = (
        Host(random),
        random.randbytes(32),
        random.randbytes(32),
        bytes(TRANSPORT_MESSAGE_SIZE),
    )
    common = {"wake": no_op_callback, "on_message": no_op_callback, "rtt": 0.05}
    sender = Sender(
        host,
        SessionKeys(down, up),
        0,
        supply=lambda _: message,
        on_dead=no_op_callback,
        fair_rate=RATE,
        **common,
    )
    receiver = Receiver(host, SessionKeys(up, down), 0, **common)
    acks: deque[list[bytes]] = deque([] for _ in range(DELAY_BATCHES))
    sending = receiving = 0.0
    sent = arrived = 0
    for batch in range(5000):
        now = batch * BATCH / RATE
        host.timers.fire_due_timers(now)
        start = time.process_time()
        for ack in acks.popleft():
            sender.receive(ack, now)
        cells = [cell for _ in range(BATCH) if (cell := sender.next_payload(now))]
        sending += time.process_time() - start
        sent += len(cells)
        cells = [cell for cell in cells if random.random() > LOSS]
        start = time.process_time()
        acks.append([])
        for half in cells[: BATCH // 2], cells[BATCH // 2 :]:
            for cell in half:
                receiver.receive(cell, now)
            if ack := receiver.next_payload(now):
                acks[-1].append(ack)
        receiving += time.process_time() - start
        arrived += len(cells)
    print(f"{sent} cells: sender {sending / sent * 1e6:.1f} us, receiver {receiving / arrived * 1e6:.1f} us")


if __name__ == "__main__":
    main()
