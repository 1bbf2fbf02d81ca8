"""Tells neighbours which of their circuits a relay is too busy for.

Single BUSY answers share one rate limit, which a flood through any relay can use up. The refusals that it
leaves out are therefore listed in one message for each neighbouring relay, a few times a second.

Whether a relay gets its list never depends on what it or any other relay has sent. A stranger could otherwise
probe through each candidate, and learn which of them had carried a seeder's refused circuit. A relay that
cannot afford a list for every listed relay draws lots.
"""

from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.link import CellKind, Link, Links
from lanternfish.link.cell import MAX_MESSAGE_BYTES
from lanternfish.onion.handshake import CreatedStatus
from lanternfish.onion.outbound import CIRCUIT_ID_BITS
from lanternfish.onion.unknown_circuits import DESTROY_REPLY_LIMIT_PERIOD_S, UnknownCircuitResponder

REFUSALS_MESSAGE_TYPE = 40
MAX_WAITING_REFUSALS = 8192  # Further ones are left out, and their circuits are retransmitted or time out.

_ID_SIZE = CIRCUIT_ID_BITS // 8
_LIST_SIZE = MAX_MESSAGE_BYTES // _ID_SIZE * _ID_SIZE
_BUSY = CreatedStatus.BUSY.to_bytes()


class Refusals:
    """Sends one relay's refusals, and passes on those that the next relays have listed."""

    def __init__(self, host: Host, links: Links, directory_client: DirectoryClient) -> None:
        self._host = host
        self._links = links
        self._directory_client = directory_client
        # BUSY answers have their own rate limit, because they make users reduce their load and must not be
        # crowded out.
        self._single = UnknownCircuitResponder(links, limits_each_netblock=True)
        self._waiting: list[tuple[Link, int]] = []
        self._timer = host.timer(self._send_lists)
        links.message_handlers[REFUSALS_MESSAGE_TYPE] = self._on_list

    def refuse(self, link: Link, circuit_id: int, now: float) -> None:
        if self._single.answer(link, circuit_id, CellKind.CREATED, _BUSY, now):
            return
        if not isinstance(self._links.source_of(link), str) and len(self._waiting) < MAX_WAITING_REFUSALS:
            self._waiting.append((link, circuit_id))
            self._timer.set_no_later_than(now + DESTROY_REPLY_LIMIT_PERIOD_S)

    def _send_lists(self, now: float) -> None:
        by_link: dict[Link, dict[int, None]] = {}
        for link, circuit_id in self._waiting:
            by_link.setdefault(link, {})[circuit_id] = None
        self._waiting.clear()
        listed = self._directory_client.current
        chance = self._single.replies_per_period / max(1, len(listed.relays) if listed else 0)
        for link, circuit_ids in by_link.items():
            if self._host.random.random() < chance and not link.closed:
                # A retransmitted CREATE may have been admitted meanwhile.
                ids = b"".join(id.to_bytes(_ID_SIZE) for id in circuit_ids if id not in link.circuits)
                for start in range(0, len(ids), _LIST_SIZE):
                    link.send_message(REFUSALS_MESSAGE_TYPE, ids[start : start + _LIST_SIZE], now)

    def _on_list(self, link: Link, body: bytes, now: float) -> None:
        if len(body) % _ID_SIZE or not (link.outgoing or link.standing or link.neighbour_key):
            self._host.drops["malformed refusals"] += 1
            return
        for start in range(0, len(body), _ID_SIZE):
            if endpoint := link.circuits.get(int.from_bytes(body[start : start + _ID_SIZE])):
                endpoint.on_cell(CellKind.CREATED, _BUSY, now)
