"""What requests for the relay list can cost a cache: in work, and in its uplink."""

from dataclasses import replace
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from lab import MBIT
from lab.rigs.directory import (
    NETWORK,
    UNIX_TIME_AT_START,
    OfflineDirectoryClient,
    consensus_of,
    fake_relay,
    network_of,
)
from lanternfish.directory.client.request import DirectoryRequest
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import (
    NO_DOCUMENT_ID,
    ConsensusPart,
    ConsensusRequest,
    MessageType,
    document_id,
)
from lanternfish.directory.relay import DirectoryCache, cache, part_queue
from lanternfish.link import CELL_WIRE_BYTES, Links
from lanternfish.wire import Reader

CELLS_PER_S = 10 * MBIT / CELL_WIRE_BYTES


class Asker:
    """Stands for an open link, and keeps the parts that are sent on it."""

    is_open, neighbour_key, queued_message_count = True, b"", 0

    def __init__(self, ip):
        self.address, self.parts = (ip, 7000), []

    def send_message(self, message_type, body, now):
        self.parts.append(ConsensusPart.read(Reader(body)))


class Mirror:
    """A cache with 10 Mbit/s, which has followed 48 lists of 600 relays since a directory was replaced."""

    def __init__(self, sheds_load=False):
        node, relays = OfflineDirectoryClient([]), [fake_relay(number) for number in range(840)]
        self.host, self.now, self.lists = node.host, 0.0, []
        self.links, client = Links(node.host, ceiling=10 * MBIT), node.directory_client
        client.rounds._timer.cancel()
        client.caught_up = True
        self.cache = DirectoryCache(node.host, self.links, client, sheds_load=sheds_load)
        network = network_of("abd")
        last = consensus_of([], UNIX_TIME_AT_START - 600, by="ab", successor=network)
        for period in range(48):
            serial = UNIX_TIME_AT_START + 600 * period
            last = consensus_of(relays[5 * period :][:600], serial, by="ab", network=network, after=last)
            client.adopt_consensus(last, 0)
            self.lists.append(last)
        self.whole = document_id(last.encode_document())

    def ask(self, asker, serial=0, digest=bytes(32), name=NO_DOCUMENT_ID, parts=()):
        usual = ConsensusRequest.from_holder(self.lists[-1], name, tuple(parts))
        request = replace(usual, serial=serial, counter=serial, digest=digest).encode()
        self.links.message_handlers[MessageType.ASK](asker, request, self.now)

    def run(self, seconds):
        end = self.now + seconds
        while (due := self.host.timers.next_deadline()) <= end:
            self.host.timers.fire_due_timers(due)
        self.now = end

    def fetch(self, held):
        """Returns the consensus that a node which holds `held` gets, and the number of parts that it took."""
        asker, request = Asker("30.9.9.9"), (held.serial, held.header.digest)
        self.ask(asker, *request, parts=[0])
        self.run(1)
        first = asker.parts[0]
        for number in range(1, first.count):
            self.ask(asker, *request, first.name, [number])
        self.run(1)
        return held.parse_and_verify_next(b"".join(part.data for part in asker.parts)), first.count


@pytest.mark.parametrize("sheds_load", [False, True], ids=["relay", "authority"])
def test_each_document_is_built_once_whichever_old_lists_and_serials_are_named(monkeypatch, sheds_load):
    monkeypatch.setattr(cache, "MAX_CACHED_DOCUMENT_PARTS", 120)  # About half of the differences fit.
    mirror, stranger = Mirror(sheds_load), Asker("30.0.0.1")
    with patch.object(
        Consensus, "encode_document", autospec=True, side_effect=Consensus.encode_document
    ) as built:
        for old in mirror.lists[:-1] * 10:
            for serial in 0, UNIX_TIME_AT_START:
                mirror.ask(stranger, serial, old.header.digest)
                mirror.run(0.02)
    assert built.call_count <= len(mirror.lists)
    for held, most_parts in (mirror.lists[-20], 6), (mirror.lists[0], 32), (Consensus.empty(NETWORK), 32):
        got, parts = mirror.fetch(held)
        assert got.header == mirror.lists[-1].header and parts <= most_parts


def test_a_burst_of_requests_builds_only_a_few_documents_at_once():
    mirror, stranger = Mirror(), Asker("30.0.0.1")
    with patch.object(
        Consensus, "encode_document", autospec=True, side_effect=Consensus.encode_document
    ) as built:
        for old in mirror.lists[:-1]:
            mirror.ask(stranger, old.serial, old.header.digest)
    assert built.call_count <= 8


@pytest.mark.parametrize("addresses", [1, 16])
def test_lists_take_a_tenth_of_a_relays_uplink_which_the_sources_share_equally(addresses):
    mirror, random = Mirror(), Random(1)
    flood, reader = [Asker(f"30.0.0.{number % addresses}") for number in range(128)], Asker("30.1.0.1")
    mirror.ask(reader)
    for step in range(2000):
        mirror.ask(random.choice(flood), name=mirror.whole, parts=range(32))
        if step == 1000:
            mirror.ask(reader, name=mirror.whole, parts=range(16))
        if step == 1000 + 20 * (addresses + 1):
            assert len(reader.parts) == 16
        mirror.run(0.01)
    assert 0.09 < sum(len(asker.parts) for asker in flood) / 20 / CELLS_PER_S < 0.105

    mirror.run(6)
    mirror.ask(late := Asker("30.0.0.0"), name=mirror.whole, parts=range(16))
    assert len(late.parts) == 16, "the flood's address is still behind its own backlog"


def test_old_lists_share_their_unchanged_records_even_if_each_arrived_in_full():
    kept = [record for _, records in Mirror().cache._history.values() for record in records]
    assert len(set(map(id, kept))) == len(set(kept))


@pytest.mark.parametrize("lists_behind", [0, 10])
def test_a_routine_poll_is_answered_at_once_and_leaves_no_gap_that_a_stranger_could_see(lists_behind):
    def watch(readers):
        mirror, spy = Mirror(), Asker("30.0.0.1")
        for _ in range(3):
            mirror.ask(spy, parts=[0])
            mirror.ask(spy, name=mirror.whole, parts=range(32))
        held = mirror.lists[-1 - lists_behind]
        for reader in readers:
            mirror.ask(reader, held.serial, held.header.digest, parts=range(4))
        waited = not all(reader.parts for reader in readers)
        mirror.run(0.1)
        return waited, len(spy.parts)

    assert watch([Asker("30.1.0.1")]) == watch([])


def test_a_trickle_of_requests_cannot_use_up_a_monthly_quota():
    mirror, stranger, sent = Mirror(), Asker("30.0.0.1"), []
    mirror.ask(stranger)
    for _ in range(2):
        for _ in range(600):
            mirror.ask(stranger, name=mirror.whole, parts=range(32))
            mirror.run(0.5)
        sent.append(len(stranger.parts))
        stranger.parts.clear()
    assert sent[0] > 8000 and 600 <= sent[1] < 2 * 600


def test_a_newcomer_gets_the_whole_list_although_hundreds_of_sources_ask_for_it():
    mirror, reader = Mirror(), Asker("30.9.0.1")
    for number in range(600):
        mirror.ask(Asker(f"30.0.{number // 250}.{number % 250}"), parts=[0])
    mirror.ask(reader, parts=[0])
    mirror.run(3)
    assert reader.parts


@pytest.mark.parametrize(
    ("ip", "head_start_s"),
    [
        (lambda number: f"30.0.{number}.1", 0),
        (lambda number: f"31.{number}.0.1", 330),
        pytest.param(
            lambda number: f"31.{number}.0.1",
            0,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a crowd"),
        ),
    ],
    ids=["one subnet", "a subnet each", "a subnet each, just begun"],
)
def test_a_flood_from_dozens_of_sources_leaves_a_newcomer_half_of_the_queue(ip, head_start_s):
    mirror, reader = Mirror(), Asker("30.9.0.1")
    flooders = [Asker(ip(number)) for number in range(60)]
    mirror.ask(reader)
    for _ in range(head_start_s + 1):
        mirror.run(1)
        for asker in flooders:
            mirror.ask(asker, name=mirror.whole, parts=range(32))
    mirror.ask(reader, name=mirror.whole, parts=range(20))
    mirror.run(0.5)
    assert len(reader.parts) == 20


def test_sources_that_join_the_heavy_ones_bring_no_more_parts_than_they_have_places_for(monkeypatch):
    monkeypatch.setattr(part_queue, "MODEST_PARTS", 1)
    mirror, most = Mirror(), 0
    mirror.ask(Asker("30.9.0.1"))
    for number in range(2000):
        mirror.ask(Asker(f"30.0.{number // 250}.{number % 250}"), name=mirror.whole, parts=range(32))
        mirror.run(0.02)
        most = max(most, sum(map(len, mirror.cache._part_queue._waiting.values())))
    assert most < 5 * part_queue.MAX_WAITING_PARTS


def test_the_sources_of_one_provider_cannot_take_the_uplink_with_routine_updates():
    mirror = Mirror()
    old, askers = mirror.lists[0], [Asker(f"2600:1:{number:x}::1") for number in range(2000)]
    mirror.ask(scout := Asker("30.0.0.1"), old.serial, old.header.digest, parts=[0])
    for asker in askers:
        mirror.ask(asker, old.serial, old.header.digest, scout.parts[0].name, range(16))
        mirror.run(0.01)
    sent = sum(len(asker.parts) for asker in askers)
    assert 0.09 < sent / 20 / CELLS_PER_S < 0.115


@pytest.mark.parametrize("has_polled_before", [True, False])
def test_strangers_in_a_users_subnet_cannot_see_it_poll(has_polled_before):
    def watch(user_polls):
        mirror, user, filler = Mirror(), Asker("30.1.9.9"), Asker("30.0.0.1")
        held, spies = mirror.lists[-10], [Asker(f"30.1.0.{number}") for number in range(9)]
        if has_polled_before:
            mirror.ask(user, held.serial, held.header.digest, parts=[0])
        for number in range(part_queue.MAX_UPDATING_SOURCES):  # These try to make the relay forget the user.
            mirror.ask(
                Asker(f"2600:1:{number:x}::1"), mirror.lists[-1].serial, mirror.lists[-1].header.digest
            )
        mirror.run(600)
        for _ in range(3):
            mirror.ask(filler, parts=[0])
            mirror.ask(filler, name=mirror.whole, parts=range(32))
        if user_polls:
            mirror.ask(user, held.serial, held.header.digest, parts=range(4))
        for spy in spies * 16:
            mirror.ask(spy, held.serial, held.header.digest, parts=[0])
        return sum(len(spy.parts) for spy in spies)

    assert watch(True) == watch(False)


def test_repeated_updates_for_the_sources_of_one_provider_come_to_a_small_part_of_the_uplink():
    mirror = Mirror()
    old, askers = mirror.lists[0], [Asker(f"2600:1:{number:x}::1") for number in range(6000)]
    mirror.ask(scout := Asker("30.0.0.1"), old.serial, old.header.digest, parts=[0])
    for asker in askers * 3:
        mirror.ask(asker, old.serial, old.header.digest, scout.parts[0].name, range(4))
        mirror.run(0.01)
    assert sum(len(asker.parts) for asker in askers) / 180 / CELLS_PER_S < 0.1 + 0.12


@pytest.mark.parametrize("lists_behind", [0, 1, 10, 20])
def test_a_users_first_poll_is_answered_whole_without_the_queue(lists_behind):
    mirror, user, asks = Mirror(), Asker("30.1.9.9"), []
    link = SimpleNamespace(is_open=True, rtt=0.1, send_message=lambda kind, body, now: asks.append(body))
    held, links = mirror.lists[-1 - lists_behind], SimpleNamespace(connect=lambda *_, **__: link)
    request, document = DirectoryRequest(links, user.address, b"", held, low_retry=False), None
    with patch.object(part_queue.PartQueue, "_line_up", side_effect=AssertionError):
        for _ in range(2):
            if request.due <= 0:
                request.request_missing_parts(0)
            while asks:
                mirror.links.message_handlers[MessageType.ASK](user, asks.pop(0), 0)
                if user.parts[-1].count:
                    document = request.receive(user.parts[-1], 0)
    assert len(user.parts) == max(1, user.parts[0].count)
    assert not lists_behind or held.parse_and_verify_next(document).header == mirror.lists[-1].header


def test_updates_outside_the_queue_cost_the_asker_as_much_as_the_relay():
    mirror = Mirror()
    old, askers = mirror.lists[-20], [Asker(f"2600:{number:x}::1") for number in range(1, 500)]
    mirror.ask(scout := Asker("30.0.0.1"), old.serial, old.header.digest, parts=[0])
    for asker in askers:
        mirror.ask(asker, old.serial, old.header.digest, scout.parts[0].name, range(16))
    mirror.run(10)
    assert scout.parts[0].count > 1 and all(len(asker.parts) == 1 for asker in askers)
