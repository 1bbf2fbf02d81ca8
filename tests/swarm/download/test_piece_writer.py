from unittest.mock import Mock

from lab import Simulator
from lanternfish.store import PieceSet
from lanternfish.swarm.disk_queue import DiskQueue
from lanternfish.swarm.download.piece_writer import PieceWriter


def test_a_fast_disk_with_slow_syncs_keeps_up_with_a_fast_download():
    sim = Simulator(1)
    machine = sim.machine("reader")
    machine.job_seconds = 0.25
    host = machine.start(lambda host, now: Mock(host=host)).host
    held, wanted = PieceSet(), PieceSet(range(50_000))
    store = Mock(unreadable={}, write_pieces=held.update)
    store.pieces_awaiting_audit.return_value = store.reverify_pieces.return_value = []
    queue = DiskQueue(host, "disk", Mock())
    writer = PieceWriter(host, queue, Mock(reuse=None), store, held, wanted, Mock())
    for piece in range(3000):
        if not writer.is_behind():
            writer.queue_verified_piece(piece, b"", sim.now)
        sim.run(1 / 300)
    assert len(held) > 2500
