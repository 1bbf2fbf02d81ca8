from statistics import median

import pytest

from lab import MBIT, Weather
from lab.rigs.link import LinkTestbed, cells_per_second, delays, neighbours
from lab.world import Original, World
from lanternfish.link.cell import LOSS_MASK
from lanternfish.link.lines.line import LineEstimator, Reading
from lanternfish.link.lines.meters import TIMESTAMP_MODULUS, LinkBaseDelay, LossMeter
from lanternfish.link.lines.saved_rate import SAVED_UPLINK_RATE_KEY
from lanternfish.link.lines.uplink_estimator import UplinkEstimator
from lanternfish.link.lines.witnesses import DelaySample

LOSSY = {"rtt": (0.08, 0.3), "loss": 0.03, "jitter": 0.005}


@pytest.mark.parametrize(
    ("mbit", "buffer", "links", "weather"),
    [
        (10, 0.25, 3, LOSSY),
        (10, 0.25, 1, LOSSY),
        (5, 0.8, 3, LOSSY),
        (10, 0.25, 3, {"rtt": 0.3, "loss": 0.05, "burst": 3, "jitter": 0.02}),
        (10, 0.25, 3, LOSSY | {"reorder": 0.05, "max_hold": 0.02}),
        (10, 0.25, 1, LOSSY | {"reorder": 0.05, "max_hold": 0.02}),
        (10, 0.25, 1, LOSSY | {"reorder": 0.05, "max_hold": 0.05}),
        (10, 0.25, 3, LOSSY | {"reorder": 0.25, "max_hold": 0.2}),
    ],
)
def test_a_user_fills_an_unknown_uplink_and_keeps_the_modem_nearly_empty(mbit, buffer, links, weather):
    rig = LinkTestbed(**weather)
    user = rig.user(up=mbit * MBIT, buffer=buffer)
    for other in neighbours(rig, user, links):
        rig.bulk(user, other)
    rig.run(2)
    assert rig.mbit_sent(user, 4) > 0.9 * mbit
    dropped = user.up.dropped
    rates, queues = zip(
        *((rig.mbit_sent(user, 0.1), user.up.delay(rig.now)) for _ in range(150)), strict=True
    )
    assert sum(rates) / len(rates) > 0.96 * mbit
    assert median(queues) < 0.03
    assert user.up.dropped == dropped


def test_a_relay_follows_its_uplink_down_and_up_again():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=8 * MBIT)
    others = neighbours(rig, relay, 5)
    for other in others * 4:
        rig.bulk(relay, other)
    quiet = rig.steady(relay, others[0], 2)
    rig.run(5)
    idle = median(delays(quiet, others[0]))
    relay.up.rate = 2 * MBIT
    rig.run(8)
    since = rig.now
    assert rig.mbit_sent(relay, 15) > 0.9 * 2
    assert max(delays(quiet, others[0], since)) < idle + 0.1
    relay.up.rate = 8 * MBIT
    rig.run(13)
    assert rig.mbit_sent(relay, 2) > 0.97 * 8


@pytest.mark.parametrize("seed", range(3))
def test_a_link_that_was_opened_behind_a_queue_does_not_vouch_for_it(seed):
    rig = LinkTestbed(seed, **LOSSY)
    user, late = rig.user(up=2 * MBIT, buffer=0.1), rig.relay(100)
    busy = neighbours(rig, user, 2)
    rig.circuit(user, late)
    for _ in range(25):
        user.up.idle_at = rig.now + 0.09
        rig.run(0.02)
    rig.run(5)
    for other in busy:
        rig.bulk(user, other)
    rig.run(0.1)
    rig.steady(user, late, 20)
    rig.run(12)
    dropped = user.up.dropped
    assert rig.mbit_sent(user, 5) > 0.9 * 2
    assert user.up.dropped - dropped < 50


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("mbit", "buffer", "seconds"), [(1, 0.25, 7), (1, 1, 20)])
def test_a_thin_modem_that_overflows_at_once_is_soon_relieved(mbit, buffer, seconds, seed):
    rig = LinkTestbed(seed, **LOSSY)
    user = rig.user(up=mbit * MBIT, buffer=buffer)
    for other in neighbours(rig, user, 3) * 3:
        rig.bulk(user, other)
    rig.run(seconds)
    assert user.node.links.uplink.rate < 1.5 * mbit * MBIT


@pytest.mark.parametrize("seed", range(3))
def test_a_modem_that_drops_nine_cells_in_ten_is_not_flooded_for_good(seed):
    rig = LinkTestbed(seed, **LOSSY)
    user = rig.user(up=0.5 * MBIT)
    for other in neighbours(rig, user, 3) * 3:
        rig.bulk(user, other)
    rig.run(10)
    dropped = user.up.dropped
    rig.run(20)
    assert user.up.dropped - dropped < 500


def test_two_slow_neighbours_do_not_outvote_an_idle_one():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(5, up=5 * MBIT)
    for troubled in neighbours(rig, relay, 3)[:2]:
        troubled.down.rate = 1 * MBIT
        rig.steady(relay, troubled, cells_per_second(2))
    rig.run(8)
    assert relay.node.links.uplink.estimator.cuts == 0


@pytest.mark.parametrize("trouble", ["slow downlink", "pauses", "lies"])
@pytest.mark.parametrize("others_busy", [True, False])
def test_one_neighbour_cannot_slow_the_uplink(trouble, others_busy):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(5, up=5 * MBIT)
    troubled, other = neighbours(rig, relay, 2)
    end = rig.steady(relay, troubled, cells_per_second(2))
    if others_busy:
        rig.bulk(relay, other)
    rig.run(2)
    for _ in range(8):
        if trouble == "slow downlink":
            troubled.down.rate = 1 * MBIT
        elif trouble == "pauses":
            troubled.pause()
            rig.after(0.9, troubled.resume)
        else:
            troubled.node.sinks[end.id].link.meter._zero += 100
        rig.run(1)
    assert relay.node.links.uplink.estimator.cuts == 0


def test_delay_that_a_lightly_loaded_relay_did_not_cause_leaves_it_room():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(40, up=40 * MBIT)
    others = neighbours(rig, relay, 4)
    for other in others:
        rig.steady(relay, other, cells_per_second(0.5))
    rig.run(2)
    for other in others:
        rig.route(relay, other).delay += 0.3
    for _ in range(30):
        rig.run(1)
        assert relay.node.links.uplink.rate > 4 * MBIT


def test_one_liar_among_several_cannot_hide_a_queue():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=4 * MBIT)
    others = neighbours(rig, relay, 6)
    ends = [rig.bulk(relay, other) for other in others]
    ends[0].link.meter._outward = type("Liar", (), {"queue_delay_s": lambda *_: 0.0})()
    rig.run(10)
    assert relay.node.links.uplink.rate < 1.1 * 4 * MBIT


@pytest.mark.parametrize(("count", "its_circuits"), [(2, 1), (5, 8)])
def test_one_neighbour_that_reports_heavy_loss_cannot_deepen_a_cut(count, its_circuits):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=4 * MBIT)
    liar, *others = neighbours(rig, relay, count)
    rig.route(relay, liar).delay = rig.route(liar, relay).delay = 0.02  # so the latest reports are its own
    ends = [rig.bulk(relay, other) for other in [liar] * its_circuits + others]
    rig.run(1)
    losses = type("Liar", (LossMeter,), {"update_inbound_loss": lambda *_: None})()
    losses.inward = LOSS_MASK
    liar.node.sinks[ends[0].id].link._losses = losses
    rig.run(8)
    assert rig.mbit_sent(relay, 20) > 0.96 * 4


def test_the_busiest_neighbour_cannot_deepen_a_cut_by_inventing_a_queue():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=4 * MBIT)
    liar, *others = neighbours(rig, relay, 3)
    ends = [rig.bulk(relay, other) for other in [liar] * 8 + others]
    ends[0].link.meter._outward = type("Liar", (), {"queue_delay_s": lambda *_: 0.9})()
    rig.run(8)
    assert rig.mbit_sent(relay, 20) > 0.96 * 4


def test_a_user_tells_its_own_downlink_from_a_neighbours_uplink():
    rig = LinkTestbed(**LOSSY)
    user = rig.user(down=5 * MBIT)
    others = neighbours(rig, user, 2)
    for other in others:
        rig.steady(user, other, 1)
        (sink,) = other.node.sinks.values()
        rig.feed(other, sink, cells_per_second(2))
    others[0].up.rate = 1.5 * MBIT
    rig.run(1)
    assert user.node.links.downlink_witnesses.reading(rig.now).queue_s < 0.02
    user.down.rate = 1 * MBIT
    rig.run(0.8)
    assert user.node.links.downlink_witnesses.reading(rig.now).queue_s == pytest.approx(0.25, abs=0.03)


@pytest.mark.parametrize("seconds", [3.3, 3.9, 7.5, 15])
def test_stamps_read_late_after_a_pause_leave_no_phantom_queue(seconds):
    # The clocks wrap every four seconds, so a very late stamp can look early.
    baseline = LinkBaseDelay()
    for tick in range(100):
        baseline.queue_delay_s(100, tick / 50)
    for waited in range(round(seconds * 1000), 0, -20):
        baseline.queue_delay_s(
            (100 + waited) % TIMESTAMP_MODULUS, 2 + seconds + (seconds - waited / 1000) / 300
        )
    assert [baseline.queue_delay_s(100, 3 + seconds + tick / 50) for tick in range(100)] == [0] * 100
    assert baseline.queue_delay_s(160, 6 + seconds) == 0.06


def test_a_relay_on_a_starved_machine_still_fills_its_uplink():
    """Its turns come 25 ms apart, as do its neighbours', and now and then one is missed."""
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=8 * MBIT)
    others = neighbours(rig, relay, 5)
    for other in others:
        rig.bulk(relay, other)
    rig.run(3)
    relay.host.lag = 0.02
    before = relay.up.bytes
    for turn in range(400):
        for machine in relay, *others:
            machine.pause()
        rig.run(0.024 if turn % 20 else 0.049)
        for machine in relay, *others:
            machine.resume()
        rig.run(0.001)
    assert (relay.up.bytes - before) / 10.5 > 0.9 * 8 * MBIT
    assert relay.node.links.uplink.estimator.cuts == 0


def test_delay_that_the_hosts_lag_explains_is_not_taken_for_a_queue():
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=8 * MBIT)
    others = neighbours(rig, relay, 5)
    for other in others:
        rig.steady(relay, other, 50)
    rig.run(3)
    relay.host.lag = 0.02
    for _ in range(100):
        relay.up.idle_at = max(relay.up.idle_at, rig.now + 0.08)
        rig.run(0.02)
    assert relay.node.links.uplink.estimator.cuts == 0
    relay.up.rate = 1 * MBIT
    rig.run(3)
    assert relay.node.links.uplink.estimator.cuts


def restarted_after_filling(rig, mbit):
    user = rig.user(up=mbit * MBIT)
    for other in neighbours(rig, user, 3):
        rig.bulk(user, other)
    rig.run(10)
    user.kill()
    user.restart()
    return user


def test_a_restarted_user_begins_at_the_rate_that_its_line_had():
    rig = LinkTestbed()
    user = restarted_after_filling(rig, 20)
    for other in neighbours(rig, user, 3):
        rig.bulk(user, other)
    assert rig.mbit_sent(user, 0.5) > 0.75 * 20


def test_a_remembered_rate_is_soon_corrected_on_a_much_slower_line():
    rig = LinkTestbed()
    user = restarted_after_filling(rig, 20)
    user.up = rig.user(up=1 * MBIT).up
    for other in neighbours(rig, user, 3):
        rig.bulk(user, other)
    rig.run(10)
    dropped = user.up.dropped
    assert rig.mbit_sent(user, 10) > 0.9
    assert user.up.dropped == dropped
    user.kill()
    assert user.restart().links.uplink.rate < 1.5 * MBIT


def test_a_seeder_that_remembers_a_far_faster_line_does_not_keep_its_modem_full():
    """Its connections send far less than the remembered rate, so the shaper never holds a cell back."""
    talk, world = Original.make("talk", [12_000_000]), World(1, Weather(rtt=0.19, loss=0.03))
    seeder = world.seeder(talk, up=2 * MBIT, buffer=1.0).machine
    seeder.kill()
    seeder.memory[SAVED_UPLINK_RATE_KEY] = round(200 * MBIT).to_bytes(8)
    seeder.restart()
    world.settle()
    for _ in range(4):
        world.downloader(talk)
    world.sim.run(15)
    for _ in range(100):
        world.sim.run(0.1)
        assert seeder.up.idle_at - world.sim.now < 0.3
    assert int.from_bytes(seeder.memory[SAVED_UPLINK_RATE_KEY]) < 3 * MBIT


@pytest.mark.parametrize("knows", [True, False])
def test_cells_that_waited_for_a_stalled_process_are_not_taken_for_a_queue(knows):
    rig = LinkTestbed(**LOSSY)
    relay = rig.relay(8, up=100 * MBIT)
    for other in neighbours(rig, relay, 6):
        rig.steady(relay, other, cells_per_second(0.8))
    rig.run(3)
    for _ in range(3):
        relay.up.idle_at = rig.now + 0.3  # Nothing leaves until the process runs again.
        if knows:
            relay.host.slow_turns.append((rig.now, rig.now + 0.3))
        rig.run(0.3)
    rig.run(0.5)
    assert (relay.node.links.uplink.estimator.cuts == 0) == knows


def test_losses_from_before_a_drain_do_not_deepen_the_next_cut():
    """Three neighbours go on reporting heavy loss, while a queue of two seconds drains at 1 Mbit/s."""
    estimator = UplinkEstimator(None, lambda *_: False)
    estimator.resume_from_saved_rate(1 * MBIT)
    line, estimator._pressure = estimator.line, 1.0
    line.capacity = line.peak = line._level = line._measured = 1 * MBIT  # As the earlier drain left them.
    line._climbed_s = 0.0
    cells = cells_per_second(1)
    for tick in range(30):
        at = tick / 20
        sent, queued_s = (at / 2, 2 - at / 2) if at < 1 else (at - 0.5, 1.5)
        sample = DelaySample(at, round(sent * cells), queued_s, f"neighbour {tick % 3}", arriving=0.125)
        estimator.on_shaper_delay(1, at + 2)
        estimator.on_delay_sample(sample, at + 2)
    assert estimator.cuts == 1
    assert estimator.proven_rate > 0.8 * MBIT
    assert line._level > 0.8 * MBIT  # This becomes the proven rate when the new drain ends.


def test_losses_reported_while_a_queue_falls_do_not_deepen_the_cut():
    line = LineEstimator(1 * MBIT, yields=False)
    for tick in range(30):
        at = tick / 20
        line.update(Reading(at, 1 * MBIT, 2 - at / 2, 0.875 * (at > 0.5)), True, at + 2)
        assert line.rate > 0.4 * MBIT
    assert line.cuts == 1
