"""Readers on networks that drop UDP, over IPv4 or altogether."""

from contextlib import suppress

import pytest

from lab import MBIT
from lab.rigs.daemon import SimulatedDaemon
from lab.rigs.directory import Federation, directory_client, listing
from lab.weather import ROUGH
from lab.world import Original, World
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.directory import Network, Side
from lanternfish.directory.addresses import is_ipv6
from tests.open_bugs import open_bug

TALK = Original.make("talk", [3_000_000])


def blocked_waits(machine):
    return [wait for wait in machine.reported("waiting") if wait["stage"] == "blocked"]


def is_told_of_a_block(sim, user, within_s):
    client = directory_client(user)
    with suppress(TimeoutError):
        sim.run_until(lambda: client.is_offline or "UDP" in (client.wait_reason or ""), within_s, 0.1)
        return True
    return False


class DualStack(Federation):
    """Every machine has an IPv6 address too. `blocked` says in which family users' UDP is dropped."""

    def __init__(self, relays_have_ipv6=True):
        super().__init__(relays=0)
        self.blocked = "IPv4"
        self.sim.taps.append(self._route)
        at = {machine.address: machine for machine in self.sim.machines.values()}
        members = [f"{each},[{self._second(at[each.address])[0]}]:7000" for each in self.network.authorities]
        self.network = Network.create(members, testing=True)
        for name in "abc":
            self.machines[name].wipe()
            self.start(name, self.network)
        if not relays_have_ipv6:
            for _ in range(4):
                self.relay()
            self.settled()
            return
        relays = [self.relay(address6=(f"2600:{number + 5}::1", 7000)) for number in range(4)]
        self.settled().sim.run_until(lambda: all(listing(relay, self.a).address6 for relay in relays))

    def builds_a_circuit(self, user):
        circuits, outcome = user.node.circuit_manager(Side.DOWNLOAD), []
        path = circuits.paths.choose_path(self.sim.now)
        circuits.build(
            path,
            b"\xff",
            self.sim.now,
            on_open=print,
            on_cell=print,
            on_close=lambda why, _: outcome.append(why),
        )
        self.sim.run_until(lambda: outcome)
        return outcome[0].name == "REFUSED"  # by the third hop, which knows no such service

    def _second(self, machine):
        return f"2600:{list(self.sim.machines).index(machine.name) + 1}::1", 7000

    def _route(self, sender, to, datagram, now):
        if sender.name.startswith("user") and self.blocked == ("IPv6" if is_ipv6(to) else "IPv4"):
            return False
        for machine in self.sim.machines.values():
            if to == self._second(machine):
                self.sim.inject(datagram, self._second(sender), machine)
        return not is_ipv6(to)


def test_a_reader_turns_to_ipv6_when_ipv4_stays_silent_and_back_to_its_old_guards():
    network = DualStack()
    user, sim = network.user(), network.sim
    sim.run_until(lambda: directory_client(user).current, 15)
    sim.run(6)
    assert network.builds_a_circuit(user)

    user.restart()  # it has a list and guards now, and still tries IPv4 first
    sim.run(25)
    assert network.builds_a_circuit(user)

    ipv4_guards = user.memory["entries-download"]
    network.blocked = "IPv6"
    sim.run(40)
    assert network.builds_a_circuit(user) and user.memory["entries-download"] == ipv4_guards


@pytest.mark.parametrize("relays_have_ipv6", [False, True])
def test_a_reader_who_turned_to_ipv6_goes_on_trying_ipv4(relays_have_ipv6):
    network = DualStack(relays_have_ipv6)
    user, sim = network.user(), network.sim
    sim.run(60)
    # Without guards on IPv6 it keeps those of IPv4, which TCP may reach.
    assert user.host.has_ipv4 != relays_have_ipv6
    network.blocked = None
    sim.run(20)
    assert user.host.has_ipv4 and network.builds_a_circuit(user)


def test_a_reader_who_starts_without_ipv4_takes_its_guards_there_until_a_relay_has_ipv6():
    """Its route may come a moment later, or be a proxy, and TCP is tried only to its guards."""
    network = DualStack(relays_have_ipv6=False)
    user, sim = network.user(has_ipv4=False), network.sim
    sim.run(10)
    assert user.node.circuit_manager(Side.DOWNLOAD).paths.sampled_guards(sim.now)
    network.relay(side=Side.DOWNLOAD, address6=(f"2600:{len(sim.machines) + 1}::1", 7000))
    sim.run_until(lambda: not user.host.has_ipv4, 120)


def use_both_sides(first, with_ipv6, has_ipv4_route=False):
    """Only one side's relays have IPv6, and nothing answers the user over IPv4."""
    network = DualStack(relays_have_ipv6=False)
    sim = network.sim
    relay = network.relay(side=with_ipv6, address6=(f"2600:{len(sim.machines) + 1}::1", 7000))
    network.settled().sim.run_until(lambda: listing(relay, network.a).address6)
    user = network.user(has_ipv4=has_ipv4_route)
    for sides in [first], list(Side):
        user.node.keep_guards_only_for(sides, sim.now)
        sim.run(60)
    return sim, user


def test_a_seeder_that_started_without_ipv4_takes_download_guards_there_for_tcp():
    sim, user = use_both_sides(Side.SEED, with_ipv6=Side.SEED)
    assert user.node.circuit_manager(Side.DOWNLOAD).paths.sampled_guards(sim.now)


ONE_SIDE_STOPS_THE_OTHER = open_bug("a_share_stops_an_ipv6_readers_downloads")


@pytest.mark.parametrize(
    ("first", "working", "has_ipv4_route"),
    [
        (Side.DOWNLOAD, Side.DOWNLOAD, False),
        (Side.SEED, Side.DOWNLOAD, False),
        pytest.param(Side.DOWNLOAD, Side.DOWNLOAD, True, marks=ONE_SIDE_STOPS_THE_OTHER),
        pytest.param(Side.DOWNLOAD, Side.SEED, False, marks=ONE_SIDE_STOPS_THE_OTHER),
        pytest.param(Side.SEED, Side.SEED, False, marks=ONE_SIDE_STOPS_THE_OTHER),
    ],
)
def test_a_side_without_ipv6_does_not_stop_the_other_on_a_machine_that_has_only_ipv6(
    first, working, has_ipv4_route
):
    sim, user = use_both_sides(first, working, has_ipv4_route)
    for _ in range(12):
        sim.run(5)
        guards = user.node.circuit_manager(working).paths.sampled_guards(sim.now)
        assert guards and all(is_ipv6(guard.address) for guard in guards)


@pytest.mark.parametrize("is_newcomer", [True, False])
@pytest.mark.parametrize("has_ipv6", [True, False])
def test_a_reader_is_told_that_udp_is_blocked_only_once_ipv6_has_failed_too(has_ipv6, is_newcomer):
    network = DualStack()
    user, sim = network.user(), network.sim
    if not is_newcomer:
        sim.run(30)
        user.restart()
    if not has_ipv6:
        user.cut()
    assert is_told_of_a_block(sim, user, 18) != has_ipv6  # That leaves two seconds for reporting it.


def test_a_reader_who_loses_only_ipv4_while_running_is_not_told_that_udp_is_blocked():
    network = DualStack()
    network.blocked = None
    user = network.user()
    network.sim.run(12)
    network.blocked = "IPv4"
    assert not is_told_of_a_block(network.sim, user, 30)


def test_a_reader_who_loses_both_while_running_hears_of_ipv4_first_and_of_the_block_within_twenty_seconds():
    network = DualStack()
    network.blocked = None
    user, sim = network.user(), network.sim
    sim.run(12)
    user.cut()
    cut_at = sim.now
    sim.run_until(lambda: directory_client(user).wait_reason, 15, 0.1)
    assert "IPv4" in directory_client(user).wait_reason
    assert is_told_of_a_block(sim, user, cut_at + 20 - sim.now)


def test_a_reader_whose_ipv4_works_never_uses_ipv6():
    network = DualStack()
    network.blocked = None
    user, contacted = network.user(), []
    network.sim.taps.append(lambda sender, to, *_: contacted.append(to) if sender is user else None)
    network.sim.run(30)
    assert network.builds_a_circuit(user) and not any(map(is_ipv6, contacted))


@pytest.mark.parametrize("when", ["first start", "later start", "during a download"])
def test_a_reader_whose_udp_is_blocked_is_told_within_twenty_seconds_and_goes_on_if_it_returns(when):
    world = World(1, ROUGH)
    world.seeder(TALK, up=2 * MBIT)
    world.settle()
    reader = world.downloader(TALK)
    if when != "first start":
        world.sim.run_until(lambda: reader.verified)
    if when == "later start":
        reader.machine.restart()
    assert not blocked_waits(reader.machine)
    reader.machine.cut()
    world.sim.run(20)
    [wait] = blocked_waits(reader.machine)
    assert "blocks UDP" in wait["cause"] and wait["retry_s"] is None

    world.sim.run(100)
    assert reader.machine.reported("waiting")[-1] == wait
    reader.machine.heal()
    world.sim.run_until(lambda: reader.saved_at, 200)


@pytest.mark.parametrize(("method", "link"), [("get", TALK.uri), ("mirror", CatalogueUri(bytes(32)))])
def test_a_daemon_shows_the_page_that_udp_is_blocked(method, link, tmp_path):
    daemon = SimulatedDaemon(World(1, ROUGH), tmp_path)
    daemon.sim.run(30)
    daemon.machine.cut()
    transfer = daemon.call(method, link=str(link), to=str(tmp_path / "out"))
    daemon.sim.run(20)
    waiting = daemon.call("summary", id=transfer["id"])["waiting"]
    assert waiting["stage"] == "blocked" and "blocks UDP" in waiting["cause"]


def test_a_reader_whose_guards_have_died_is_not_told_that_udp_is_blocked():
    world = World(1, ROUGH, relays=16)
    world.seeder(TALK, up=2 * MBIT)
    world.settle()
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.verified)
    guards = reader.machine.node.circuit_manager(Side.DOWNLOAD).paths.refresh_guards(world.sim.now)
    for relay in world.relays:
        if any(guard.address == relay.address for guard in guards):
            relay.kill()
    world.sim.run_until(lambda: reader.saved_at, 120)
    assert not blocked_waits(reader.machine)


def test_a_newcomer_is_not_told_that_udp_is_blocked_before_anybody_could_have_answered():
    world = World(1, ROUGH)
    reader = world.downloader(TALK).machine
    assert "UDP" not in reader.node.directory_client.wait_reason


@pytest.mark.parametrize("is_blocked", [False, True])
def test_a_seeder_tells_a_block_of_udp_from_a_short_silence_of_its_guards(is_blocked):
    world = World(1, ROUGH)
    seeder = world.seeder(TALK).machine
    world.settle()
    for machine in [seeder] if is_blocked else world.relays:
        machine.cut()
    world.sim.run(15)
    for relay in world.relays:
        relay.heal()
    world.sim.run(5 if is_blocked else 30)
    assert any("blocks UDP" in wait["cause"] for wait in seeder.reported("waiting")) == is_blocked


def test_a_newcomer_is_not_told_that_udp_is_blocked_while_the_directories_hold_back_their_list():
    federation = Federation().settled()
    for machine in federation.c, *federation.relays:
        machine.kill()
    federation.a.restart()
    federation.b.restart()
    user, sim = federation.user(), federation.sim
    assert not is_told_of_a_block(sim, user, 900)
    assert "up to date" in directory_client(user).wait_reason
    user.cut()
    assert is_told_of_a_block(sim, user, 180)


@pytest.mark.parametrize("has_ipv6", [False, True])
def test_a_newcomer_is_told_of_a_block_within_20_seconds_however_long_it_has_been_kept_waiting(has_ipv6):
    federation = (DualStack() if has_ipv6 else Federation()).settled()
    federation.blocked = None
    for machine in federation.c, *federation.relays:
        machine.kill()
    federation.a.restart()
    federation.b.restart()
    sim, users = federation.sim, [federation.user() for _ in range(6)]
    for user in users:
        assert not is_told_of_a_block(sim, user, 41)
        user.cut()
        assert is_told_of_a_block(sim, user, 20)


def test_a_newcomer_that_is_kept_waiting_asks_less_and_less():
    federation = Federation().settled()
    for machine in federation.c, *federation.relays:
        machine.kill()
    federation.a.restart()
    federation.b.restart()
    sim, user, sent = federation.sim, federation.user(), []
    sim.taps.append(lambda sender, *_: sent.append(sim.now) if sender is user else None)
    sim.run(60)
    at_first = len(sent)
    sim.run(180)
    sent.clear()
    sim.run(60)
    assert len(sent) < at_first / 2


@pytest.mark.parametrize("has_ipv6", [False, True])
def test_a_newcomer_that_has_backed_off_is_shown_as_offline_whenever_a_block_begins(has_ipv6):
    federation = (DualStack() if has_ipv6 else Federation()).settled()
    federation.blocked = None
    for machine in federation.c, *federation.relays:
        machine.kill()
    federation.a.restart()
    federation.b.restart()
    sim = federation.sim
    for waited_s in range(90, 125, 2):  # This covers a round, and the long pauses on both sides of it.
        client = directory_client(user := federation.user())
        assert not is_told_of_a_block(sim, user, waited_s)
        user.cut()
        sim.run(18.5)
        assert client.is_offline
        user.kill()
