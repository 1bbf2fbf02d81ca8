"""Ways through a 1,280-byte path: small cells for everybody, or large cells cut up on the narrow link alone.

    python -m lab.experiments.narrow_paths [SCALE]

Each way plays `narrow-paths` and `single-hidden`, on seeds 1 to 3. The cutting is done in the simulator's
network, under the production links, and is modelled optimistically: it costs four bytes a datagram, and no
processor time.
"""

import json
import multiprocessing
import sys
from collections import defaultdict
from functools import partial
from itertools import count, product
from pathlib import Path
from typing import Any

from lanternfish.wire import Address, sizes

WORKLOADS = Path(__file__).parents[2] / "yardstick" / "workloads"
WAYS = "small cells", "halves", "gathered tails"
LARGE_CELL = 1372  # The cell size that would fit an MTU of 1,420 bytes.
LABEL = 4  # The bytes of header on each fragment, which identify the cell and the part.
HEAD = sizes.CELL_SIZE - LABEL
TAILS_TOGETHER = sizes.CELL_SIZE // (LARGE_CELL - HEAD + LABEL)
# A cell's short second fragment waits at most this many seconds for others to share its datagram.
TAIL_WAITS = 0.01


def enlarge_cells() -> None:
    """Raises the cell size. This must run before any other module has imported the sizes."""
    growth = LARGE_CELL - sizes.CELL_SIZE
    for name in "CELL_SIZE", "CELL_BODY_SIZE", "CIRCUIT_PAYLOAD_SIZE", "TRANSPORT_MESSAGE_SIZE", "CHUNK_SIZE":
        setattr(sizes, name, getattr(sizes, name) + growth)
    sizes.MAX_PARCEL_BYTES = 256 * sizes.CHUNK_SIZE


def cut_cells(gather: bool) -> None:
    """Splits every cell to or from a small-MTU machine in two. The cell is lost if either part is lost."""
    from lab.simulator import Machine, Simulator

    send, deliver = Simulator._send, Machine._deliver
    cut_at, numbers = HEAD if gather else LARGE_CELL // 2, count()
    tails: dict[tuple[Machine, Address], list[bytes]] = defaultdict(list)
    waiting: dict[int, bytes] = {}

    def flush(sim: Simulator, sender: Machine, address: Address, batch: list[bytes]) -> None:
        if batch:
            send(sim, sender, [(b"".join(batch), address)], sim.now)
            del tails[sender, address], batch[:]

    def send_in_parts(
        sim: Simulator, sender: Machine, outbox: list[tuple[bytes, Address]], now: float
    ) -> None:
        for cell, address in outbox:
            if min(sender.mtu, sim._at_address.get(address, sender).mtu) > sizes.MTU:
                send(sim, sender, [(cell, address)], now)
                continue
            number, batch = 2 * next(numbers), tails[sender, address]
            send(sim, sender, [(number.to_bytes(LABEL) + cell[:cut_at], address)], now)
            batch.append((number + 1).to_bytes(LABEL) + cell[cut_at:])
            if not gather or len(batch) == TAILS_TOGETHER:
                flush(sim, sender, address, batch)
            elif len(batch) == 1:
                sim.after(TAIL_WAITS, partial(flush, sim, sender, address, batch))

    def join_parts(machine: Machine, packet: tuple[bytes, Address, Address]) -> None:
        datagram, source, destination = packet
        if len(datagram) == LARGE_CELL:
            deliver(machine, packet)
            return
        while datagram:
            number, is_tail = divmod(int.from_bytes(datagram[:LABEL]), 2)
            end = LABEL + (LARGE_CELL - cut_at if is_tail else cut_at)
            part, datagram = datagram[LABEL:end], datagram[end:]
            if (other := waiting.pop(number, None)) is None:
                waiting[number] = part
            else:
                deliver(machine, (other + part if is_tail else part + other, source, destination))

    Simulator._send, Machine._deliver = send_in_parts, join_parts  # type: ignore[assignment]


def play(scale: float, case: tuple[str, str, int]) -> dict[str, Any]:
    name, way, seed = case
    if way != "small cells":
        enlarge_cells()
        cut_cells(gather=way == "gathered tails")
    from lab.rehearsal import Rehearsal
    from lab.workload import Cast, Workload

    rehearsal = Rehearsal(Cast(Workload.load(WORKLOADS / f"{name}.json"), seed, scale))
    rehearsal.play()
    figures = rehearsal.figures()
    return {"way": way} | {
        key: figures[key] for key in ("name", "seed", "ratio_p50", "relay_bytes_per_verified_byte")
    }


if __name__ == "__main__":
    # A workload without small-MTU paths splits no cells, so only one of the two ways of splitting is run on
    # it.
    cases = [*product(["narrow-paths"], WAYS, (1, 2, 3)), *product(["single-hidden"], WAYS[:2], (1, 2, 3))]
    with multiprocessing.get_context("spawn").Pool(4, maxtasksperchild=1) as pool:
        for row in pool.imap(partial(play, float(sys.argv[1]) if sys.argv[1:] else 1), cases):
            print(json.dumps(row), flush=True)
