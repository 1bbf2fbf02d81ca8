from random import Random

import pytest

from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import DescriptorPage, IntroduceStatus, ServiceCommand, ServiceRequest
from lanternfish.rendezvous.relay import create_last_hop_services, descriptor_store, introduction_point
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed
from tests.rendezvous.services_rig import CLAIM, HERE, THERE, FakeCircuitEnd, ServicesRig


@pytest.fixture
def relay(monkeypatch, stores):
    monkeypatch.setattr(
        proof_of_work, "proof_of_work_score", lambda subject, salt, nonce: int.from_bytes(nonce)
    )
    rig = ServicesRig()
    rig.store = stores[rig.host]
    return rig


def delivered(end):
    numbers = []
    for _, payload in end.sent:
        reader = Reader(payload)
        while reader.remaining:
            numbers.append(int.from_bytes(reader.read_length_prefixed()))
    return numbers


def test_an_announcement_needs_a_proof_of_work(relay):
    assert relay.announce(1, score=15) is None
    assert relay.read_all() == []


def test_a_slot_can_be_overwritten_by_its_owner_and_later_expires(relay):
    relay.announce(1, lifetime=30)
    relay.announce(2, lifetime=90)
    relay.announce(1, lifetime=30, text=3)
    assert relay.read_all() == [2, 3]
    relay.wait(45)
    assert relay.read_all() == [2]


def test_a_restart_keeps_exactly_the_long_lived_slots_until_they_expire(relay):
    def restart():
        relay.host.timers = type(relay.host.timers)()
        relay.services = create_last_hop_services(relay.host, now=relay.now)

    for n in range(60):
        relay.announce(n, lifetime=(30, 1000, 3000)[n % 3])
    relay.announce(1, lifetime=1000, text=100)
    relay.wait(60)  # The expired slots make others move between the saved pages.
    for _ in range(2):
        restart()
        assert sorted(relay.read_all()) == [n for n in range(2, 60) if n % 3] + [100]
        relay.wait(15)
    relay.wait(1000)
    restart()
    assert sorted(relay.read_all()) == list(range(2, 60, 3))
    relay.wait(2000)
    assert relay.read_all() == [] and not any(relay.host.unsaved.values())


def test_a_large_store_is_swept_in_steps(relay, monkeypatch):
    """Each step must be short, because the relay forwards no cells while a step runs."""
    monkeypatch.setattr(descriptor_store, "TOPICS_PER_SWEEP_STEP", 20)
    for n in range(50):
        relay.announce(n, position=n.to_bytes(32), lifetime=5)

    def count_stored():
        pages = [
            DescriptorPage.read(Reader(relay.ask(ServiceRequest.LOOK_UP, n.to_bytes(32)))) for n in range(50)
        ]
        return sum(len(page.descriptors) for page in pages)

    relay.wait(descriptor_store.EXPIRY_SWEEP_INTERVAL_S)
    assert count_stored() == 30
    relay.wait(1)
    assert count_stored() == 0


def test_a_full_topic_keeps_its_oldest_slots_and_bidders_and_rotates_the_rest(relay):
    limit, seniors = descriptor_store.MAX_DESCRIPTORS_PER_TOPIC, descriptor_store.PROTECTED_OLDEST_SLOTS
    salt = [relay.announce(n) for n in range(limit)][-1].price.salt
    relay.announce(20, salt=salt)
    # A proof without a salt does not count as a bid, because it could have been computed in advance.
    relay.announce(21, score=10**6)
    assert all(relay.announce(n).stored for n in range(1000, 1100))
    assert relay.read_all() == [*range(seniors), 20, *range(1100 - limit + seniors + 1, 1100)]


def test_a_seeder_that_renews_rarely_is_not_evicted_until_it_has_been_quoted_a_price(relay):
    limit, seniors = descriptor_store.MAX_DESCRIPTORS_PER_TOPIC, descriptor_store.PROTECTED_OLDEST_SLOTS
    receipts = [relay.announce(n, lifetime=3600) for n in range(limit)]
    assert not any(receipt.price.score for receipt in receipts)
    salt = receipts[0].price.salt
    flood = [relay.announce(n, n, salt, lifetime=3600) for n in range(1000, 1200)]
    assert all(receipt.stored and receipt.price.score for receipt in flood)
    assert relay.read_all() == [*range(limit), *range(1200 - limit + seniors, 1200)]
    assert relay.announce(20, lifetime=3600).price.score
    assert relay.announce(2000).stored and 20 not in relay.read_all()


def test_bids_expire_when_their_salt_expires(relay):
    salt = relay.announce(0).price.salt
    for n in range(descriptor_store.MAX_DESCRIPTORS_PER_TOPIC):
        relay.announce(n, 5000, salt)
    refusal = relay.announce(1000, 4000, salt)
    assert (refusal.stored, refusal.price.score) == (False, 5000)
    relay.wait(2 * proof_of_work.POW_SALT_PERIOD_S)
    receipt = relay.announce(1000)
    assert (receipt.stored, receipt.price.score) == (True, 1)


def test_a_restart_keeps_as_many_slots_as_earlier_releases_saved(relay):
    positions = [number.to_bytes(32) for number in range(4096)]
    assert not any(relay.announce(1, position=each, lifetime=3000).exposed for each in positions)
    relay.wait(15)
    relay.host.timers = type(relay.host.timers)()
    relay.services = create_last_hop_services(relay.host, now=relay.now)
    assert all(relay.read_all(each) == [1] for each in positions)


def test_the_whole_store_is_bounded_and_a_bid_still_gets_in(relay, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 50)
    receipts = [relay.announce(n, position=n.to_bytes(32)) for n in range(200)]
    assert sum(receipt.stored for receipt in receipts) == 50
    assert relay.announce(1, salt=receipts[-1].price.salt).stored
    assert sum(len(relay.read_all(n.to_bytes(32))) for n in range(200)) == 49


def test_a_full_store_admits_a_bid_for_a_small_topic_that_is_next_in_line_for_eviction(relay, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 2)
    relay.announce(1)
    salt = relay.announce(2, position=THERE).price.salt
    assert relay.announce(3, salt=salt).stored
    assert relay.read_all() == [1, 3]


@pytest.mark.parametrize("slots_per_topic", [1, 60])
def test_a_flood_of_bids_in_a_full_store_displaces_itself_and_not_the_older_slots(
    relay, monkeypatch, slots_per_topic
):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 500)
    for n in range(100):
        salt = relay.announce(n, position=n.to_bytes(32)).price.salt
    relay.wait(1)
    for n in range(100_000, 103_000):
        relay.announce(n, 16 + n % 1000, salt, position=(n // slots_per_topic).to_bytes(32))
    assert all(relay.read_all(n.to_bytes(32)) == [n] for n in range(100))
    relay.wait(2 * proof_of_work.POW_SALT_PERIOD_S)
    assert relay.announce(1, salt=relay.announce(1, position=THERE).price.salt, position=THERE).stored


def test_a_stranger_who_fills_the_whole_store_first_cannot_evict_a_reserved_slot(relay, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 100)
    for n in range(1000, 1099):
        relay.announce(n, position=n.to_bytes(32), lifetime=3600)
    relay.wait(1)
    salt = relay.announce(1, lifetime=3600).price.salt
    relay.wait(1)
    for n in range(2000, 3000):
        relay.announce(n, n, salt, position=n.to_bytes(32))
    assert relay.read_all() == [1]


@pytest.mark.parametrize("seed", range(3))
def test_no_slot_is_evicted_before_the_lease_on_its_receipt_ends(relay, monkeypatch, seed):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 200)
    random, leases, salt = Random(seed), {}, proof_of_work.NO_POW_SALT
    for step in range(3000):
        who = random.randrange(600)
        position = (who if who % 3 else 0).to_bytes(32)  # A third compete for one topic.
        lifetime = random.choice([90, 600, 14_400])
        receipt = relay.announce(who, 16 + step, salt, position, lifetime)
        salt, leases[who] = receipt.price.salt, (position, relay.now + receipt.lease_s - 1)
        relay.wait(random.choice([0, 0, 1]))
        if step % 100 == 0:
            topics = relay.store._topics
            assert all(
                n.to_bytes(16) in topics[at].slots for n, (at, end) in leases.items() if end > relay.now
            )
    assert relay.store.slot_count > 190 and any(end > relay.now for _, end in leases.values())


def test_a_stranger_who_keeps_renewing_a_whole_store_cannot_keep_a_bidder_out(relay, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 1000)
    for _ in range(4):
        for n in range(1000):
            salt = relay.announce(n, position=n.to_bytes(32), lifetime=14_400).price.salt
        relay.wait(10)
    assert sum(relay.announce(n, 64, salt, position=n.to_bytes(32)).stored for n in range(2000, 2010)) >= 8


def test_readers_share_a_bounded_stream_of_pages_evenly(relay):
    for n in range(60):
        relay.announce(n)
    readers = [FakeCircuitEnd() for _ in range(50)]
    for end in readers:
        relay.ask(ServiceRequest.LOOK_UP, HERE, end)
    for _ in range(1000):
        for end in readers[1:]:
            end.on_cell(ServiceCommand.POLL, bytes(4), relay.now)
        relay.wait(0.002)
    assert (
        sum(len(end.sent) for end in readers)
        <= 2 * descriptor_store.MAX_DESCRIPTOR_PAGES_PER_S + descriptor_store.DESCRIPTOR_PAGE_BURST + 1
    )
    assert len(readers[0].sent) >= 3  # This is the reader's equal share of the pages.


def test_many_lookups_make_a_topic_hot_for_a_while(relay):
    assert not relay.announce(1).hot
    for _ in range(150):
        end = FakeCircuitEnd()
        relay.ask(ServiceRequest.LOOK_UP, HERE, end)
        end.on_close(relay.now)
    assert relay.announce(1).hot
    assert not relay.announce(1, position=THERE).hot
    relay.wait(60)
    assert not relay.announce(1).hot


def test_introductions_share_cells_and_follow_the_newest_circuit(relay):
    assert relay.introduce(1) == bytes([IntroduceStatus.NO_INTRO_CIRCUIT])
    old, new = FakeCircuitEnd(), FakeCircuitEnd()
    relay.ask(ServiceRequest.LISTEN, CLAIM, old)
    relay.ask(ServiceRequest.LISTEN, CLAIM, new)
    old.on_close(relay.now)
    assert all(relay.introduce(n)[0] == IntroduceStatus.ACCEPTED for n in range(40))
    relay.wait(2)
    assert (delivered(new), len(new.sent), old.sent) == (list(range(40)), 4, [])
    new.on_close(relay.now)
    assert relay.introduce(1) == bytes([IntroduceStatus.NO_INTRO_CIRCUIT])


def test_a_proof_of_work_gets_past_a_full_introduction_queue_only_once(relay):
    end = FakeCircuitEnd()
    relay.ask(ServiceRequest.LISTEN, CLAIM, end)
    replies = [relay.introduce(n) for n in range(500)]
    assert [reply[0] for reply in replies].count(
        IntroduceStatus.ACCEPTED
    ) == introduction_point.MAX_QUEUED_PER_INTRO_CIRCUIT
    salt = proof_of_work.ProofOfWorkQuote.read(Reader(replies[-1][1:])).salt
    assert relay.introduce(999, 100, salt)[0] == IntroduceStatus.ACCEPTED
    assert relay.introduce(999, 100, salt)[0] == IntroduceStatus.BUSY
    relay.wait(0.1)
    assert delivered(end)[0] == 999


def test_an_introduction_queued_behind_bidders_is_told_their_price(relay):
    relay.ask(ServiceRequest.LISTEN, CLAIM)
    price = proof_of_work.ProofOfWorkQuote.read(Reader(relay.introduce(0)[1:]))
    for n in range(20):
        relay.introduce(n, 500 + n, price.salt)
    relay.wait(0.1)
    reply = relay.introduce(99)
    assert (price.score, reply[0], proof_of_work.ProofOfWorkQuote.read(Reader(reply[1:])).score) == (
        0,
        IntroduceStatus.ACCEPTED,
        507,
    )


def test_a_cookie_joins_two_circuits_and_no_third(relay):
    downloader, seeder = FakeCircuitEnd(), FakeCircuitEnd()
    assert relay.ask(ServiceRequest.JOIN, CLAIM + length_prefixed(b"hi")) is None
    assert relay.ask(ServiceRequest.WAIT, CLAIM, downloader) == b""
    assert relay.ask(ServiceRequest.WAIT, CLAIM) is None
    assert relay.ask(ServiceRequest.JOIN, CLAIM + length_prefixed(b"hi"), seeder) == b""
    assert (
        downloader.partner is seeder and (ServiceCommand.GREETING, length_prefixed(b"hi")) in downloader.sent
    )
    assert relay.ask(ServiceRequest.JOIN, CLAIM + length_prefixed(b"hi")) is None


@pytest.mark.parametrize("request_", list(ServiceRequest))
def test_a_short_request_is_refused_and_counted(relay, request_):
    assert relay.ask(request_, b"short") is None
    assert relay.host.drops["malformed rendezvous request"] == 1
