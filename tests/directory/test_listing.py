"""Honest authorities, relays and users, through loss and faults."""

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import Federation, advance_wall_clocks, directory_client, listing, saturate
from lab.weather import ROUGH, WORST_IN_PAIRS
from lab.world import Original, World
from lanternfish.directory import Network, Side
from lanternfish.directory.periods import MINUTE
from lanternfish.directory.relays import SETTLING_S
from lanternfish.host import SAVED_CONSENSUS_KEY


def contacts(federation, machine):
    """The machines that it sends to from now on."""
    found, at = set(), {m.address: m for m in federation.sim.machines.values()}
    federation.sim.taps.append(lambda sender, to, *_: found.add(at[to]) if sender is machine else None)
    return found


@pytest.mark.parametrize("seed", range(3))
def test_a_client_that_starts_when_a_relay_is_ready_finds_it_in_two_round_trips(seed):
    federation = Federation(seed, Weather(rtt=0.3)).settled()
    relay = federation.relay()
    federation.sim.run_until(lambda: relay.reported("ready"))
    user = federation.user()
    assert federation.sim.run_until(lambda: directory_client(user).current) < 0.65
    assert all(listing(relay, other) for other in [user, *federation.relays])


@pytest.mark.parametrize("seed", range(3))
def test_a_dead_relay_leaves_the_list_and_keeps_no_one_else_from_its_place(seed):
    federation = Federation(seed).settled()
    dead, *others = federation.relays
    before = [listing(relay, federation.a) for relay in others]
    dead.kill()
    assert 8 < federation.sim.run_until(lambda: not listing(dead, federation.a)) < 20
    assert [listing(relay, federation.a) for relay in others] == before
    dead.events.clear()
    dead.restart()
    federation.settled()
    assert listing(dead, federation.b)


def test_a_newcomer_keeps_its_date_through_a_restart_but_not_through_a_long_absence():
    federation = Federation(1).settled()
    federation.sim.run(2 * MINUTE)
    founders, newcomer = list(federation.relays), federation.relay()

    def date_after_absence(seconds):
        newcomer.kill()
        federation.sim.run(seconds)
        assert not listing(newcomer, federation.a)
        newcomer.events.clear()
        newcomer.restart()
        return listing(newcomer, federation.settled().a).stable_since

    since = listing(newcomer, federation.settled().a).stable_since
    assert since and not any(listing(relay, federation.a).stable_since for relay in founders)
    assert date_after_absence(30) == since
    assert date_after_absence(2 * MINUTE) > since + 2 * MINUTE
    advance_wall_clocks(federation.sim, SETTLING_S)
    federation.sim.run_until(lambda: not listing(newcomer, federation.a).stable_since)


def test_a_small_saturated_relay_keeps_its_rating_when_the_authorities_restart():
    federation = Federation(1, WORST_IN_PAIRS, relays=2).settled()
    busy, sink = federation.relays
    saturate(federation, busy, sink)
    for authority in federation.a, federation.b, federation.c:
        authority.restart()  # so that they measure it again
        federation.periods(2)
    for _ in range(30):
        federation.periods(1)
        assert listing(busy, federation.a).capacity == 2 * MBIT
    assert busy.node.links.uplink.utilisation > 0.9


def test_a_saturated_relay_on_the_worst_link_is_neither_dropped_nor_under_rated():
    federation = Federation(1, WORST_IN_PAIRS, relays=0)
    busy, sink = federation.relay(5 * MBIT), federation.relay()
    saturate(federation, busy, sink)
    federation.settled()
    for _ in range(30):
        federation.periods(1)
        assert listing(busy, federation.a).capacity == 5 * MBIT
    assert busy.node.links.uplink.utilisation > 0.9


def test_a_wiped_relay_takes_over_its_address():
    federation = Federation().settled()
    relay = federation.relays[0]
    old = listing(relay, federation.a)
    relay.wipe()
    relay.events.clear()
    federation.run_relay(relay, old.side)
    federation.settled(20)
    assert listing(relay, federation.a) and not directory_client(federation.a).current.get_reachable(old.id)


def test_a_relay_can_withdraw_and_return():
    federation = Federation().settled()
    relay = federation.relays[0]
    relay.node.publisher.request_delisting(federation.sim.now)
    assert federation.sim.run_until(lambda: not listing(relay, federation.a)) < 9
    federation.periods(4)
    assert not listing(relay, federation.a)
    relay.node.publisher.request_relisting(federation.sim.now)
    federation.sim.run_until(lambda: len(relay.reported("ready")) == 2)


@pytest.mark.parametrize("seed", range(5))
def test_a_relay_behind_a_firewall_is_told_so(seed):
    federation = Federation(seed, relays=0)
    relay = federation.relay()
    relay.node.links._acceptor = None  # it accepts no links, but its own work
    federation.sim.run(40)
    assert not listing(relay, federation.a)
    # It is told while it waits only if it has not been listed as outbound-only by then.
    assert all("cannot reach" in wait["cause"] for wait in relay.reported("waiting")[-1:])
    assert "cannot be reached" in relay.reported("reach")[-1]["message"]


def test_a_user_follows_the_list_through_its_own_guards_alone():
    federation = Federation(relays=12).settled()
    user = federation.user()
    federation.sim.run(5)
    contacted = contacts(federation, user)
    guards = user.node.circuit_manager(Side.DOWNLOAD).paths.refresh_guards(federation.sim.now)
    newcomer = federation.relay()
    federation.sim.run_until(lambda: listing(newcomer, user))
    user.restart()
    federation.periods(5)
    assert {machine.address for machine in contacted} <= {guard.address for guard in guards}
    assert directory_client(user).current.serial >= directory_client(federation.a).current.serial - 9


def test_a_user_at_rest_asks_half_as_often_and_catches_up_when_it_needs_a_path():
    federation = Federation(1, Weather(), relays=6, testing=False).settled(timeout=3600)
    user, sim = federation.user(), federation.sim
    sim.run(10)
    first = directory_client(user).current.serial
    sim.run(1.5 * directory_client(user).periods.follow)
    assert directory_client(user).current.serial == first
    user.node.circuit_manager(Side.DOWNLOAD).paths.choose_path(sim.now)
    sim.run(2)
    assert directory_client(user).current.serial > first


def test_a_user_whose_guards_have_all_gone_goes_back_to_the_authorities():
    federation = Federation().settled()
    user = federation.user()
    federation.sim.run(5)
    user.kill()
    for relay in federation.relays:
        relay.kill()
    federation.relays.clear()
    federation.periods(6)
    user.restart()
    federation.sim.run_until(lambda: not directory_client(user).current.relays, 30)


def test_with_every_authority_down_restarted_nodes_work_from_their_copies():
    federation = Federation().settled()
    user = federation.user()
    federation.sim.run(5)
    for authority in federation.a, federation.b, federation.c:
        authority.kill()
    for machine in [user, *federation.relays]:
        machine.restart()
        assert len(directory_client(machine).current.relays) == 4
    federation.sim.run(30)
    assert user.node.circuit_manager(Side.DOWNLOAD).paths.choose_path(federation.sim.now)
    assert all(len(relay.reported("ready")) == 1 for relay in federation.relays)


@pytest.mark.parametrize("fault", ["cut", "pause", "wipe", "old disk"])
def test_lists_go_on_without_one_authority_and_it_catches_up_before_it_signs(fault):
    federation = Federation().settled()
    a, b, c, sim = federation.a, federation.b, federation.c, federation.sim
    old_disk = dict(a.memory)
    {"cut": a.cut, "pause": a.pause}.get(fault, a.wipe)()
    federation.relay()
    federation.settled()
    everyone = directory_client(b).current.relays
    a.heal()
    if a.paused:
        a.resume()
    elif not a.running:
        a.memory = old_disk if fault == "old disk" else {}
        a.restart()
    sim.run_until(lambda: directory_client(a).current and directory_client(a).current.relays == everyone)
    c.kill()  # from now on nothing is signed without the one that came back
    serial = directory_client(b).consensus.serial
    for _ in range(8):
        federation.periods(1)
        assert directory_client(b).current.relays == everyone
    assert directory_client(b).consensus.serial > serial + 9
    assert not any(machine.reported("equivocation") for machine in sim.machines.values())


def test_an_authority_that_missed_one_list_signs_again_though_the_others_can_do_without_it():
    federation = Federation(weather=Weather(rtt=0.2)).settled()
    federation.a.cut()
    federation.periods(1.5)
    federation.a.heal()
    federation.periods(3)
    for _ in range(5):
        federation.periods(1)
        assert federation.a.node.status(federation.sim.now)["periods_without_list"] == 0
        assert directory_client(federation.a).consensus.signed.signatures.keys() >= {
            federation.network.authority_index(federation.a.node.authority.voting._secret.public)
        }


def test_an_authority_with_an_old_disk_does_not_hand_its_list_to_a_new_client():
    federation = Federation().settled()
    old_disk = dict(federation.a.memory)
    newcomer = federation.relay()
    federation.settled()
    federation.a.kill()
    federation.a.memory = old_disk
    federation.a.restart()
    user = federation.user()
    federation.sim.connect(user, federation.a, Weather(rtt=0.01))
    federation.sim.run_until(lambda: directory_client(user).current)
    assert listing(newcomer, user)


def test_two_wiped_authorities_wait_for_the_third_instead_of_founding_anew():
    federation = Federation().settled()
    everyone = directory_client(federation.c).current.relays
    for holder in federation.c, *federation.relays:  # Any of them could supply the list.
        holder.cut()
    for authority in federation.a, federation.b:
        authority.wipe()
        authority.restart()
    federation.periods(8)
    assert SAVED_CONSENSUS_KEY not in federation.a.memory
    for holder in federation.c, *federation.relays:
        holder.heal()
    federation.periods(8)
    assert directory_client(federation.a).current.relays == everyone


def test_authorities_that_lose_the_network_together_do_not_blame_the_relays():
    federation = Federation().settled()
    authorities, sizes_seen = (federation.a, federation.b, federation.c), set()
    directory_client(federation.a).on_consensus.append(
        lambda consensus, now: sizes_seen.add(len(consensus.records))
    )
    for authority in authorities:
        authority.cut()
    federation.periods(10)
    assert federation.a.node.status(federation.sim.now)["vouched_for"] == 4
    for authority in authorities:
        authority.heal()
    federation.periods(6)
    assert sizes_seen == {4}


@pytest.mark.parametrize("error", [-3600, 3600])
def test_a_clock_an_hour_off_just_works_or_is_named(error):
    federation = Federation().settled()
    relay, authority = federation.relays[0], federation.c
    for machine in relay, authority:
        machine.clock_error = error
        machine.events.clear()
        machine.restart()
    user = federation.user(clock_error=error)
    newcomer = federation.relay()
    federation.settled()
    federation.sim.run_until(lambda: listing(newcomer, user))
    [complaint] = [event["cause"] for event in authority.reported("waiting") if "clock" in event["cause"]]
    assert ("ahead" if error > 0 else "behind") in complaint
    assert not federation.a.reported("waiting")


def test_an_authority_is_replaced_and_everybody_follows_with_their_old_files():
    federation = Federation().settled()
    running, away = federation.user(), federation.user()
    federation.sim.run(5)
    away.kill()
    successors = federation.network_of("abd")
    federation.c.kill()
    federation.start("a", successors)
    federation.start("d", successors)
    federation.periods(5)
    assert directory_client(running).network == federation.network  # one vote is not enough
    federation.start("b", successors)
    federation.sim.run_until(lambda: directory_client(federation.d).current)
    federation.a.kill()
    away.restart()
    cold, newcomer = federation.user(), federation.relay()
    federation.settled()
    for user in running, away, cold:
        federation.sim.run_until(lambda user=user: listing(newcomer, user))
        user.restart()
        assert directory_client(user).network == successors


def test_a_user_without_ipv4_gets_its_lists_and_paths_over_ipv6():
    federation = Federation(relays=0)
    sim = federation.sim

    def second(machine):
        return f"2600:{list(sim.machines).index(machine.name) + 1}::1", 7000

    def dual_stack(sender, to, datagram, now):
        for machine in sim.machines.values():
            if to == second(machine) and machine.name != "relay1":  # that one's IPv6 is broken
                sim.inject(datagram, second(sender), machine)
        return ":" not in to[0] and not sender.name.startswith("user")

    sim.taps.append(dual_stack)
    at = {machine.address: machine for machine in sim.machines.values()}
    members = [
        f"{member},[{second(at[member.address])[0]}]:7000" for member in federation.network.authorities
    ]
    federation.network = Network.create(members, testing=True)
    for name in "abc":
        federation.machines[name].wipe()
        federation.start(name, federation.network)
    relays = [federation.relay(address6=(f"2600:{n + 5}::1", 7000)) for n in range(4)]
    federation.settled()
    sim.run_until(lambda: listing(relays[0], federation.a).address6)
    assert not listing(relays[1], federation.a).address6

    user = federation.user(has_ipv4=False)
    sim.run_until(lambda: directory_client(user).current)
    circuits, outcome = user.node.circuit_manager(Side.DOWNLOAD), []
    path = circuits.paths.choose_path(sim.now)
    circuits.build(
        path, b"\xff", sim.now, on_open=print, on_cell=print, on_close=lambda why, now: outcome.append(why)
    )
    sim.run_until(lambda: outcome)
    assert outcome[0].name == "REFUSED"  # by the third hop, which knows no such service


def test_overloaded_authorities_do_not_take_their_own_losses_for_dead_relays():
    federation = Federation(relays=60).settled()
    sim, authorities = federation.sim, (federation.a, federation.b, federation.c)
    addresses = [authority.address for authority in authorities]
    sim.taps.append(lambda sender, to, *_: to not in addresses or sim.random.random() < 0.03)
    federation.periods(8)
    assert all(authority.node.status(sim.now)["vouched_for"] >= 55 for authority in authorities)
    sim.taps.clear()
    federation.periods(6)
    dead = federation.relays[0]
    dead.kill()
    assert sim.run_until(lambda: not listing(dead, federation.a)) < 20


def test_with_every_authority_down_a_download_survives_restarts_and_a_dead_guard():
    world, talk = World(1, ROUGH), Original.make("talk", [3_000_000])
    seeder = world.seeder(talk, up=2 * MBIT)
    world.settle()
    reader = world.downloader(talk)
    world.sim.run_until(lambda: reader.verified)
    guard = reader.machine.node.circuit_manager(Side.DOWNLOAD).paths.refresh_guards(world.sim.now)[0]
    for authority in world.authorities:
        authority.kill()
    for machine in [*world.relays, seeder.machine, reader.machine]:
        machine.restart()
    next(relay for relay in world.relays if relay.address == guard.address).kill()
    assert not reader.saved_at
    world.sim.run_until(lambda: reader.saved_at, 120)


def test_a_relay_that_is_cut_off_says_so_and_is_ready_again_only_once_it_is_listed():
    federation = Federation().settled()
    sim, relay = federation.sim, federation.relays[0]
    sim.run_until(lambda: relay.reported("ready"))
    relay.cut()
    sim.run(60)
    status = relay.node.publisher.status(sim.now)
    assert not status["listed"] and status["directories"] == ["no answer"] * 3
    assert "no directory answers" in status["waiting"] == relay.reported("waiting")[-1]["cause"]
    relay.heal()
    sim.run_until(lambda: len(relay.reported("ready")) == 2)
    assert listing(relay, federation.a) and relay.node.publisher.status(sim.now)["listed"]


def test_a_relay_that_users_still_reach_stays_listed_while_every_authority_is_down():
    federation = Federation().settled()
    sim, user = federation.sim, federation.user()
    sim.run_until(lambda: directory_client(user).current and federation.relays[0].reported("ready"))
    for authority in federation.a, federation.b, federation.c:
        authority.kill()
    sim.run(60)
    relay = federation.relays[0]
    user.node.links.connect(relay.address, listing(relay, user).key, sim.now).ping(sim.now)
    sim.run(2)
    assert relay.node.publisher.status(sim.now)["listed"]
