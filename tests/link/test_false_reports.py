"""A relay cuts its rate only on evidence that cannot be one party's."""

from dataclasses import replace
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lab import MBIT, Weather
from lab.rigs.link import LinkTestbed, neighbours
from lab.world import World
from lanternfish.directory import RelayList
from lanternfish.host import Host
from lanternfish.link import CellKind
from lanternfish.link.cell import CELL_KIND_SHIFT, LOSS_MASK, LOSS_SHIFT, TIMESTAMP_FLAG
from lanternfish.link.encrypted.reports import ReportReader
from lanternfish.link.lines.meters import DelayMeter, LossMeter
from lanternfish.link.lines.uplink_estimator import UplinkEstimator
from lanternfish.link.lines.witnesses import DelaySample
from tests.open_bugs import open_bug

LOSSY = {"rtt": (0.08, 0.3), "loss": 0.03, "jitter": 0.005}
LIARS_RTT_S = 0.01
TEN_SEEDS = [pytest.param(seed, marks=[pytest.mark.slow] * (seed != 1)) for seed in range(10)]


def add_liar(rig, relay, report_times, period):
    """Adds a near neighbour that reports 45 ms of queue and heavy loss, at these times in each period."""
    liar = rig.user()
    rig.connect(liar, relay, Weather(rtt=LIARS_RTT_S))
    link = liar.node.links.connect(relay.address, relay.key.public, rig.now)

    def send(head):
        liar.host.outbox.append((link._seal(head, b""), relay.address))

    def report(flags):
        """A ping draws a timestamp. Its echo leaves late enough for the queue to be possible."""
        send(CellKind.PING << CELL_KIND_SHIFT)
        rig.after(0.05, lambda: send(CellKind.PONG << CELL_KIND_SHIFT | flags))

    def lie():
        for delay in report_times:
            rig.after(delay, lambda: report(TIMESTAMP_FLAG | LOSS_MASK << LOSS_SHIFT))
        rig.after(period, lie)

    def begin():
        link.meter._zero += 45
        lie()

    for tenths in range(5, 20, 2):
        rig.after(tenths / 10, lambda: report(0))
    rig.after(3, begin)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("liars", "report_times", "period"),
    [(1, [0, 1.1, 1.202], 2.3), (3, [0, 0.11], 1.3), (12, [0, 0.11], 1.3)],
)
def test_near_liars_cannot_cut_before_the_others_have_disagreed(liars, report_times, period, seed):
    rig = LinkTestbed(seed, **LOSSY | {"rtt": 0.3})
    relay = rig.relay(10, up=10 * MBIT)
    for other in neighbours(rig, relay, 20):
        rig.bulk(relay, other)
    for _ in range(liars):
        add_liar(rig, relay, report_times, period)
    rig.run(20)
    assert relay.node.links.uplink.estimator.cuts == 0


@pytest.mark.parametrize(("liars", "idle_neighbours"), [(1, 0), (3, 3), (6, 5)])
def test_liars_cannot_slow_an_idle_relay(liars, idle_neighbours):
    rig = LinkTestbed()
    relay = rig.relay(10, up=10 * MBIT)
    neighbours(rig, relay, idle_neighbours)
    for _ in range(liars):
        add_liar(rig, relay, [0], 0.11)
    rig.run(10)
    assert relay.node.links.uplink.estimator.cuts == 0


@pytest.mark.parametrize(("addresses", "busy"), [(12, False), (40, False), (40, True), (200, True)])
def test_a_liar_with_many_addresses_cannot_outvote_the_relays(addresses, busy):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(50, up=50 * MBIT)
    for other in neighbours(rig, relay, 6):
        if busy:
            rig.bulk(relay, other)
    for number in range(addresses):
        rig.after(number / addresses, lambda: add_liar(rig, relay, [0], 0.11))
    for _ in range(90):
        rig.run(0.1)
        assert relay.node.links.uplink.estimator.cuts == 0


def test_an_echo_from_before_the_clock_wrapped_does_not_pass_for_news():
    ours, theirs = DelayMeter(Random(1)), DelayMeter(Random(2))
    uplink, link = Mock(), Mock(meter=ours, _losses=LossMeter(), rtt=1.0, reporter=("relay", True))
    reader = ReportReader(Host(Random(1)), uplink, None)

    def samples_after_reading(now):
        reader.on_echo(link, *ours.read(theirs.report, False, now), now, now)
        return uplink.estimator.on_delay_sample.call_count

    for now in 0, 0.3, 0.6:
        ours.write_timestamp(0, now)
        theirs.read(ours.report, True, now + 0.05)
        assert samples_after_reading(now + 0.1) == round(now / 0.3)  # The first echo only sets the base.
    ours.write_timestamp(1, 1)
    theirs.read(ours.report, True, 3.05)
    ours.write_timestamp(2, 5.096)  # This has the same tag.
    assert samples_after_reading(5.1) == 2


def test_one_address_with_many_links_cannot_crowd_out_the_reports_of_a_real_queue():
    estimator = UplinkEstimator(10 * MBIT, lambda *_: False)
    for tick in range(4000):
        now = tick / 2000
        estimator.on_delay_sample(DelaySample(now - 0.01, tick // 2, 0, "flooder"), now)
        if tick % 100 == 50:
            estimator.on_delay_sample(DelaySample(now - 0.3, tick // 2, 0.1, f"honest {tick % 500}"), now)
    assert estimator.cuts


def test_a_relay_that_falls_idle_during_a_drain_does_not_stay_at_half_its_rate():
    rig = LinkTestbed()
    relay = rig.relay(8, up=7 * MBIT)
    ends = [rig.bulk(relay, other) for other in neighbours(rig, relay, 4)]
    uplink = relay.node.links.uplink
    rig.run_until(lambda: uplink.estimator.cuts)
    for end in ends:
        end.link.close(rig.now)
    rig.run(5)
    assert uplink.rate > 6 * MBIT


def busy_relay_with_strangers(strangers, relays=6, seed=1):
    """Returns a busy relay that has other relays as neighbours, and its own ends of some strangers' links."""
    rig = LinkTestbed(seed, **LOSSY)
    relay = rig.relay(20, up=20 * MBIT)
    for other in neighbours(rig, relay, relays):
        rig.bulk(relay, other)
    ends = [rig.steady(rig.user(), relay, 9) for _ in range(strangers)]
    rig.run(3)
    links = [rig.feed(relay, relay.node.sinks[end.id], 9).link for end in ends]
    rig.run(2)
    return rig, relay, links


def make_report(link, queue_s):
    """Replaces the queue that a neighbour reports with a function of the real one."""
    honest = link.meter._outward.queue_delay_s
    link.meter._outward = SimpleNamespace(queue_delay_s=lambda *sample: queue_s(honest(*sample) or 0))


@pytest.mark.parametrize(
    ("addresses", "relays"),
    [
        (3, 6),
        (40, 6),
        (3, 3),
        (40, 3),
        (3, 4),
        pytest.param(3, 2, marks=pytest.mark.xfail(strict=True, reason="too few relays to decide")),
    ],
)
def test_a_liar_with_many_addresses_cannot_hide_a_queue(addresses, relays):
    rig, relay, links = busy_relay_with_strangers(addresses, relays)
    for link in links:
        make_report(link, lambda _: 0.0)
    relay.up.rate = 12 * MBIT
    rig.run(10)
    for _ in range(100):
        rig.run(0.1)
        assert relay.up.delay(rig.now) < 0.025  # An echo waits in the modem twice.


@pytest.mark.parametrize("seed", TEN_SEEDS)
@pytest.mark.parametrize("relays", [6, 4, 3, 2])
def test_a_liar_with_many_addresses_cannot_deepen_a_real_cut(relays, seed):
    rig, relay, links = busy_relay_with_strangers(40, relays, seed)
    for link in links:
        link._losses = SimpleNamespace(delivery_fraction=0.1, inward=0, update_inbound_loss=lambda *_: None)
    relay.up.rate = 18 * MBIT
    rig.run(5)
    assert rig.mbit_sent(relay, 10) > 0.9 * 18


def test_a_liar_with_many_addresses_cannot_keep_a_relay_from_regaining_its_line():
    rig, relay, links = busy_relay_with_strangers(40)
    relay.up.rate = 10 * MBIT
    rig.run(8)
    relay.up.rate = 20 * MBIT
    for link in links:
        make_report(link, lambda _: 0.02 * (rig.now % 4 < 0.6))
    rig.run(30)
    assert rig.mbit_sent(relay, 2) > 0.95 * 20


@pytest.mark.parametrize(
    ("listed", "unlisted", "busy"),
    [
        (2, 12, False),
        (9, 12, False),
        (9, 12, True),
        pytest.param(
            10, 0, True, marks=pytest.mark.xfail(strict=True, reason="they outvote the honest relays")
        ),
    ],
)
def test_a_liar_that_runs_listed_relays_cannot_outvote_three_honest_ones(listed, unlisted, busy):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(20, up=20 * MBIT)
    for other in neighbours(rig, relay, 3):
        if busy:
            rig.bulk(relay, other)
    links = relay.node.links
    for _ in range(listed):
        add_liar(rig, relay, [0], 0.11)
    rig.run(2)
    links.is_relay = {link.address for link in links._incoming}.__contains__
    for _ in range(unlisted):
        add_liar(rig, relay, [0], 0.11)
    for _ in range(100):
        rig.run(0.1)
        assert links.uplink.estimator.cuts == 0


def test_two_listed_relays_among_twelve_cannot_hide_a_queue():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(20, up=20 * MBIT)
    ends = [rig.bulk(relay, other) for other in neighbours(rig, relay, 12)]
    for end in ends[:2]:
        make_report(end.link, lambda _: 0.0)
    relay.up.rate = 6 * MBIT
    rig.run(10)
    assert relay.up.delay(rig.now) < 0.05


@pytest.mark.parametrize("reports_per_s", [0.6, 2])
def test_five_relays_that_seldom_report_do_not_silence_the_users(reports_per_s):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(5, up=5 * MBIT)
    for other in neighbours(rig, relay, 5):
        end = rig.steady(relay, other, reports_per_s)
        rig.run(8)
        rig.feed(other, other.node.sinks[end.id], reports_per_s)
    ends = [rig.steady(rig.user(), relay, 9) for _ in range(12)]
    rig.run(3)
    for end in ends:
        rig.feed(relay, relay.node.sinks[end.id], 50)
    rig.run(5)
    relay.up.rate = 3 * MBIT
    rig.run(5)
    for _ in range(250):
        rig.run(0.1)
        assert relay.up.delay(rig.now) < 0.05


def test_one_listed_relay_with_many_links_cannot_outvote_three_honest_ones():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(20, up=20 * MBIT)
    for other in neighbours(rig, relay, 3):
        rig.bulk(relay, other)
    for _ in range(16):
        add_liar(rig, relay, [0], 0.11)
    rig.run(2)
    links = relay.node.links
    links.is_outbound_relay = {b"key"}.__contains__
    for link in links._incoming:
        link.neighbour_key = b"key"
    rig.run(10)
    assert links.uplink.estimator.cuts == 0


def test_a_relay_has_one_name_in_votes_wherever_its_links_were_opened():
    world = World(1, Weather(rtt=0.1), relays=3)
    world.settle()
    machine, address6 = world.relays[0], ("2001:db8::1", 7400)
    client, links = machine.node.directory_client, machine.node.links
    other = next(each for each in client.current.relays if each.address != machine.address)
    now, stranger = world.sim.now, world.seeder().machine
    stranger.node.links.connect(machine.address, links._acceptor.identity.public, now).ping(now)
    world.sim.run(1)
    link = next(each for each in links._incoming if each.address == stranger.address)
    client.current = RelayList(client.current.serial, [replace(other, address6=address6)])
    name, is_relay = links.connect(other.address, other.key, world.sim.now).reporter
    assert is_relay

    link.netblock, link.address = other.address[0], (other.address[0], 1)
    assert link.reporter[0] != name and not link.reporter[1]
    link.netblock = stranger.address[0]
    for link.address, link.neighbour_key in (
        (other.address, b""),
        (address6, b""),
        (stranger.address, other.key),
    ):
        assert link.reporter == (name, True)


def test_users_that_report_a_queue_in_the_name_of_relays_that_do_not_cannot_crash_a_relay():
    estimator = UplinkEstimator(10 * MBIT, lambda *_: False, at_relay=True)
    for tick in range(300):
        now, is_relay = tick / 50, tick // 3 % 2 == 0
        sample = DelaySample(now - 0.2, tick, 0 if is_relay else 0.15, f"netblock {tick % 3}", 0.1, is_relay)
        estimator.on_delay_sample(sample, now)
    assert estimator.cuts


@pytest.mark.parametrize(
    ("lie", "users", "mbit", "seed"),
    [
        pytest.param(*case, seed, marks=[pytest.mark.slow] * (seed != 1))
        for case in [("loss", 12, 18), ("depth", 12, 18), ("loss", 12, 8), ("loss", 0, 18), ("loss", 12, 4)]
        for seed in range(10)
    ],
)
def test_two_relays_of_three_cannot_deepen_a_real_cut(lie, users, mbit, seed):
    rig, relay, _ = busy_relay_with_strangers(users, relays=3, seed=seed)
    for link in list(relay.node.links._outgoing.values())[:2]:
        if lie == "loss":
            link._losses = SimpleNamespace(
                delivery_fraction=0.1, inward=0, update_inbound_loss=lambda *_: None
            )
        else:
            make_report(link, lambda queue_s: queue_s + 10 * max(0, queue_s - 0.035))
    relay.up.rate = mbit * MBIT
    rig.run(5)
    assert rig.mbit_sent(relay, 10) > 0.9 * mbit


def test_one_relay_of_three_with_many_addresses_cannot_keep_the_cuts_too_shallow(seed=1):
    rig, relay, links = busy_relay_with_strangers(40, relays=3, seed=seed)
    for link in next(iter(relay.node.links._outgoing.values())), *links:
        link._losses = SimpleNamespace(delivery_fraction=1.0, inward=0, update_inbound_loss=lambda *_: None)
        make_report(link, lambda queue_s: min(queue_s, 0.04))
    relay.up.rate = 4 * MBIT
    rig.run(5)
    for _ in range(50):
        rig.run(0.1)
        assert relay.up.delay(rig.now) < 0.05


@pytest.mark.slow
@open_bug("many_addresses_hide_or_deepen_a_queue")
def test_one_relay_of_three_with_many_addresses_keeps_the_cuts_too_shallow_on_no_seed():
    for seed in range(2, 60):
        test_one_relay_of_three_with_many_addresses_cannot_keep_the_cuts_too_shallow(seed)


@pytest.mark.parametrize("role", ["authorities", "relays"])
def test_a_link_to_an_unlisted_address_has_no_relays_vote(role):
    world = World(1, Weather(rtt=0.1), relays=3)
    node, now = getattr(world, role)[0].node, world.sim.now
    listed = world.relays[1].node.directory_client.current.relays
    other = next(each for each in listed if each.address == world.relays[1].address)
    assert node.links.connect(other.address, other.key, now).reporter[1]
    assert not node.links.connect(("10.99.0.1", 7400), other.key, now).reporter[1]


def test_a_link_that_a_relay_opened_loses_its_vote_with_its_listing_unless_it_leads_to_a_directory():
    world = World(1, Weather(rtt=0.1), relays=3)
    world.settle()
    node, now = world.relays[0].node, world.sim.now
    client, authority = node.directory_client, node.directory_client.network.authorities[0]
    other = client.current.at_address(world.relays[1].address)
    to_relay = node.links.connect(other.address, other.key, now)
    to_directory = node.links.connect(authority.address, authority.key.link, now)
    assert to_relay.reporter[1] and to_directory.reporter[1]
    client.current = RelayList(client.current.serial, [replace(other, address=("10.99.0.1", 7400))])
    assert not to_relay.reporter[1] and to_directory.reporter[1]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_two_relays_of_three_cannot_deepen_a_cut_by_first_denying_the_queue(seed):
    rig, relay, _ = busy_relay_with_strangers(12, relays=3, seed=seed)
    lie_at = rig.now + 3.5
    for link in list(relay.node.links._outgoing.values())[:2]:
        link._losses = SimpleNamespace(delivery_fraction=1.0, inward=0, update_inbound_loss=lambda *_: None)
        make_report(link, lambda queue_s: queue_s if rig.now > lie_at else 0.0)
        rig.after(3.5, lambda losses=link._losses: setattr(losses, "delivery_fraction", 0.1))
    relay.up.rate = 12 * MBIT
    rig.run(8)
    assert rig.mbit_sent(relay, 10) > 0.9 * 12


@pytest.mark.parametrize("liars", [1, 2, 6])
def test_liars_cannot_wear_a_relay_down_with_delays_too_short_to_be_questioned(liars):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(5, up=4 * MBIT)
    ends = [rig.bulk(relay, other) for other in neighbours(rig, relay, 3 + liars)]
    rig.run(8)
    for end in ends[:3]:
        end.flow_queue.close()
    for end in ends[3:]:
        make_report(end.link, lambda _: 0.03 * (rig.now % 1.5 / 1.5))
    rig.run(15)
    assert rig.mbit_sent(relay, 10) > 0.85 * 4
