"""An authority that is old, empty or was cut off acts on positive answers, and so does a newcomer."""

from dataclasses import replace

import pytest
from click.testing import CliRunner

from lab.internet import Weather
from lab.rigs.directory import (
    Federation,
    advance_wall_clocks,
    directory_client,
    listing,
    production_federation,
    run_to_second,
)
from lanternfish.cli.federation import keygen
from lanternfish.directory.consensus import COUNTER_EXTENSION_TYPE
from lanternfish.directory.messages import ConsensusPart, document_id
from lanternfish.directory.periods import DAY, HOUR, MINUTE
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.runtime import Home
from lanternfish.wire import NO_EXTENSIONS
from tests.directory.test_attackers import serve
from tests.open_bugs import open_bug


def sizes_of_next_lists(machine):
    sizes = []
    directory_client(machine).on_consensus.append(lambda consensus, now: sizes.append(len(consensus.records)))
    return sizes


def test_two_authorities_that_were_offline_for_five_minutes_drop_no_relay():
    federation = production_federation(relays=12)
    sizes = sizes_of_next_lists(federation.c)
    run_to_second(federation.sim, 295)
    federation.a.cut()
    federation.b.cut()
    federation.sim.run(5 * MINUTE)
    federation.a.heal()
    federation.b.heal()
    federation.sim.run(30 * MINUTE)
    assert set(sizes) == {12}


def test_two_authorities_that_hear_only_each_other_drop_no_relay():
    federation = production_federation(relays=6)
    island, is_split = {federation.a.address[0], federation.b.address[0]}, True
    federation.sim.taps.append(
        lambda sender, to, *_: not is_split or (sender.address[0] in island) == (to[0] in island)
    )
    sizes = sizes_of_next_lists(federation.a)
    federation.sim.run(3 * HOUR)
    is_split = False
    federation.sim.run(30 * MINUTE)
    assert set(sizes) == {6}


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_two_restored_authorities_catch_up_from_the_relays(disk):
    federation = production_federation(relays=6)
    sim, restored, dead = federation.sim, (federation.a, federation.b), federation.relays[:3]
    backups = [dict(authority.memory) if disk == "old" else {} for authority in restored]
    for relay in dead:
        relay.kill()
    live = federation.relays[3:] + [federation.relay() for _ in range(6)]
    federation.settled(HOUR).sim.run(HOUR)
    run_to_second(sim, 540)
    federation.c.cut()
    for authority, backup in zip(restored, backups, strict=True):
        authority.kill()
        authority.memory = backup
        authority.restart()
    sizes = sizes_of_next_lists(live[0])
    sim.run(40 * MINUTE)
    assert len(sizes) >= 3 and set(sizes) == {9}
    assert all(listing(relay, live[0]) for relay in live)


def test_authorities_that_all_lose_their_disks_hear_from_the_relays_before_founding_anew():
    federation = production_federation(relays=4)
    run_to_second(federation.sim, 590)
    for authority in federation.a, federation.b, federation.c:
        authority.wipe()
        authority.restart()
    sizes = sizes_of_next_lists(federation.a)
    federation.periods(3)
    assert len(sizes) >= 3 and set(sizes) == {4}


def test_a_liar_who_always_claims_a_newer_list_delays_a_restarted_authority_only_briefly():
    federation = production_federation(relays=4)
    for liar in federation.c, *federation.relays[:3]:
        serve(liar, lambda ask: [ConsensusPart(b"", 2**40, federation.sim.random.randbytes(8), 900, 0, b"x")])
    federation.c.node.authority.voting._vote = lambda *_: None
    run_to_second(federation.sim, 300)
    federation.a.restart()
    sizes = sizes_of_next_lists(federation.b)
    federation.periods(4)
    assert sizes == [4] * 4


@pytest.mark.parametrize("clock_error", [30 * DAY, -365 * DAY])
def test_one_authority_cannot_give_a_newcomer_an_ancient_list(clock_error):
    federation = production_federation(relays=4)
    sim, old = federation.sim, directory_client(federation.c).consensus
    document = old.encode_document()
    advance_wall_clocks(sim, 30 * DAY)
    for _ in range(6):
        federation.relay()
    federation.settled(HOUR)
    name = document_id(document)
    for liar in federation.c, *federation.relays[:4]:
        serve(liar, lambda ask: [ConsensusPart(b"", old.serial, name, ask.serial < old.serial, 0, document)])
    free_at = sim.now + MINUTE
    for honest in federation.a, federation.b:
        honest.node.links.is_busy = lambda: sim.now < free_at
    newcomer = federation.user(clock_error=clock_error)
    sim.run(30)
    assert SAVED_CONSENSUS_KEY not in newcomer.memory
    sim.run_until(lambda: directory_client(newcomer).current, 5 * MINUTE)
    assert len(directory_client(newcomer).current.relays) == 10


def test_a_newcomer_uses_an_old_list_that_a_majority_confirm():
    federation = production_federation(relays=4)
    federation.c.kill()
    newcomer = federation.user(clock_error=30 * DAY)
    assert federation.sim.run_until(lambda: directory_client(newcomer).current) < 2


def test_a_restarted_node_holds_the_very_list_that_it_last_used():
    federation = Federation().settled()
    relay = federation.relays[0]
    federation.periods(10)
    held = directory_client(relay).consensus
    relay.restart()
    assert directory_client(relay).consensus == held


def test_a_testing_network_is_not_founded_again_when_all_its_authorities_lose_their_disks():
    federation = Federation().settled()
    for authority in federation.a, federation.b, federation.c:
        authority.wipe()
        authority.restart()
    sizes = sizes_of_next_lists(federation.a)
    federation.periods(10)
    assert set(sizes) == {4}


@pytest.mark.parametrize("home", ["new", "given a key"])
def test_a_testing_network_is_founded_at_once_only_from_the_homes_that_made_its_keys(home, tmp_path):
    if home == "given a key":
        Home(tmp_path).load_or_create_secret("directory")
    assert not CliRunner().invoke(keygen, ["--home", str(tmp_path)]).exit_code
    federation = Federation(relays=1)
    for authority in federation.a, federation.b, federation.c:
        authority.wipe()
        authority.memory = Home(tmp_path).open_saved_state("directory").load()
        authority.restart()
    federation.sim.run(10)
    assert bool(directory_client(federation.a).current) == (home == "new")
    federation.sim.run_until(lambda: directory_client(federation.a).current, 20)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_user_follows_a_network_whose_authorities_and_relays_were_all_restored(disk):
    federation = production_federation(relays=4)
    sim, servers = federation.sim, [federation.a, federation.b, federation.c, *federation.relays]
    backups = [
        {key: value for key, value in server.memory.items() if disk == "old" or key == "identity"}
        for server in servers
    ]
    user = federation.user()
    sim.run(6 * HOUR)
    client = directory_client(user)
    abandoned = client.consensus
    for server, backup in zip(servers, backups, strict=True):
        server.kill()
        server.memory = backup
        server.restart()
    federation.c.kill()  # With every authority, the counter would catch up at once.
    sim.run(4 * HOUR)
    assert directory_client(federation.a).consensus.header.counter < abandoned.header.counter
    assert client.status(sim.now)["age_s"] < HOUR
    client.adopt_consensus(abandoned, sim.now)
    assert client.status(sim.now)["age_s"] < HOUR


def test_a_later_date_does_not_outrank_the_counter_unless_the_users_clock_agrees():
    federation = production_federation(relays=4)
    user = federation.user()
    federation.periods(1)
    client = directory_client(user)
    held = client.consensus
    header = replace(
        held.header, serial=held.serial + DAY, extensions=NO_EXTENSIONS | {COUNTER_EXTENSION_TYPE: bytes(8)}
    )
    client.adopt_consensus(replace(held, signed=replace(held.signed, header=header)), federation.sim.now)
    assert client.consensus == held


@pytest.mark.parametrize("second", [0, 0.5, 1, 1.5, 2, 2.5])
def test_authorities_that_restart_while_a_colleague_is_down_soon_serve_their_lists(second):
    federation = Federation(weather=Weather(rtt=0.002)).settled()
    federation.c.kill()
    federation.sim.run(10 + second)
    federation.a.restart()
    federation.b.restart()
    federation.sim.run(20)
    assert directory_client(federation.a).caught_up and directory_client(federation.b).caught_up
    newest = directory_client(federation.a).consensus.serial
    federation.sim.run(5)
    assert all(directory_client(relay).consensus.serial >= newest for relay in federation.relays)


def test_a_restored_authority_that_hears_nobody_serves_no_list_until_a_relay_has_answered():
    federation = Federation().settled()
    sim, a, backup = federation.sim, federation.a, dict(federation.a.memory)
    federation.periods(10)
    newest = directory_client(federation.relays[0]).consensus.serial
    for machine in a, federation.b, federation.c, *federation.relays:
        machine.kill()
    a.memory = backup
    a.restart()
    user = federation.user()
    sim.run(60)
    assert not directory_client(user).current
    for relay in federation.relays:
        relay.restart()
    sim.run_until(lambda: directory_client(user).current, 150)
    assert directory_client(user).current.serial >= newest


def test_the_only_authority_that_restarts_serves_its_list_on_the_word_of_the_relays():
    federation = Federation().settled()
    federation.b.kill()
    federation.c.kill()
    federation.periods(5)
    federation.a.restart()
    user = federation.user()
    federation.sim.run_until(lambda: directory_client(user).current, 30)


def restored_beside_a_damaged_colleague(is_wiped: bool) -> tuple[Federation, int]:
    """Stops everything, and starts `a` from a backup and `b` damaged too. Also returns the relays' serial."""
    federation = Federation().settled()
    a, b = federation.a, federation.b
    backups = dict(a.memory), dict(b.memory)
    federation.periods(10)
    newest = min(directory_client(relay).consensus.serial for relay in federation.relays)
    for machine in a, b, federation.c, *federation.relays:
        machine.kill()
    a.memory, b.memory = backups
    if is_wiped:
        b.wipe()
    federation.start("a", federation.network)
    federation.start("b", federation.network)
    return federation, newest


@pytest.mark.parametrize("is_wiped", [True, False])
def test_a_restored_authority_does_not_serve_on_the_word_of_a_damaged_colleague(is_wiped):
    federation, newest = restored_beside_a_damaged_colleague(is_wiped)
    user = federation.user()
    federation.sim.run(60)
    assert not directory_client(user).current
    for relay in federation.relays:
        relay.restart()
    federation.sim.run_until(lambda: directory_client(user).current, 150)
    assert directory_client(user).current.serial >= newest


def test_a_restored_authority_serves_its_list_once_every_colleague_has_none():
    federation, _ = restored_beside_a_damaged_colleague(is_wiped=True)
    federation.sim.run(60)
    federation.c.wipe()
    federation.start("c", federation.network)
    federation.sim.run_until(lambda: directory_client(federation.b).current, 60)


def restore_all_authorities_and_one_relay(federation: Federation) -> int:
    """Stops those nodes, and gives them disks that are five periods old. Returns the other relays' serial."""
    restored = federation.a, federation.b, federation.c, federation.relays[0]
    backups = [dict(machine.memory) for machine in restored]
    federation.periods(5)
    for machine, backup in zip(restored, backups, strict=True):
        machine.kill()
        machine.memory = backup
    return min(directory_client(relay).consensus.serial for relay in federation.relays[1:])


def test_restored_authorities_do_not_serve_on_the_word_of_the_nodes_that_answer_first():
    federation = production_federation(relays=4)
    newest, sim = restore_all_authorities_and_one_relay(federation), federation.sim
    for relay in federation.relays[1:]:
        relay.pause()
        sim.after(4, relay.resume)
    for machine in federation.a, federation.b, federation.c, federation.relays[0]:
        machine.restart()
    sim.run(1)
    user = federation.user()
    sim.run_until(lambda: directory_client(user).current, 60)
    assert directory_client(user).current.serial >= newest


def test_a_restored_authority_does_not_serve_on_the_word_of_a_restored_relay():
    federation = Federation().settled()
    restore_all_authorities_and_one_relay(federation)
    for relay in federation.relays[1:]:
        relay.kill()
    federation.a.restart()
    federation.relays[0].restart()
    user = federation.user()
    federation.sim.run(60)
    assert not directory_client(user).current


@pytest.mark.parametrize(
    "relays", [2, pytest.param(3, marks=open_bug("damaged_colleague_confirms_a_restored_directory"))]
)
def test_a_restored_majority_waits_for_a_relay_that_was_not_restored_with_it(relays):
    federation = Federation(relays=6).settled()
    restored = federation.a, federation.b, *federation.relays[:relays]
    backups = [dict(machine.memory) for machine in restored]
    federation.periods(5)
    newest = directory_client(federation.relays[-1]).consensus.serial
    for machine in federation.c, *federation.relays[relays:]:
        machine.kill()
    restore(restored, backups)
    user = federation.user()
    federation.sim.run(60)
    assert not directory_client(user).current
    for relay in federation.relays[relays:]:
        relay.restart()
    federation.sim.run_until(lambda: directory_client(user).current, 150)
    assert directory_client(user).current.serial >= newest


def restore(machines, backups):
    for machine, backup in zip(machines, backups, strict=True):
        machine.kill()
        machine.memory = backup
        machine.restart()


@pytest.mark.parametrize(
    "disk",
    ["old", "empty", pytest.param("old, and c is down", marks=open_bug("users_stay_on_an_abandoned_list"))],
)
def test_a_user_takes_the_first_lists_of_a_wholly_restored_network(disk):
    federation = Federation().settled()
    servers = [federation.a, federation.b, federation.c, *federation.relays]
    backups = [
        {key: value for key, value in server.memory.items() if disk != "empty" or key == "identity"}
        for server in servers
    ]
    user = federation.user()
    federation.periods(60)
    abandoned = directory_client(user).consensus.serial
    restore(servers, backups)
    if "down" in disk:
        federation.c.kill()
    federation.periods(15)
    assert directory_client(user).consensus.serial > abandoned


def test_wiped_authorities_sign_no_empty_list_however_late_the_relays_knock():
    federation = Federation().settled()
    for relay in federation.relays:
        relay.pause()
    restore([federation.a, federation.b, federation.c], [{}, {}, {}])
    federation.sim.run(40)
    assert not directory_client(federation.a).current


def test_a_relay_behind_nat_does_not_make_restored_authorities_serve_or_vote():
    federation = Federation().settled()
    federation.relay(nat="firewall")
    sim, restored = federation.settled().sim, (federation.a, federation.b)
    reachable, backups = federation.relays[:4], [dict(authority.memory) for authority in restored]
    federation.periods(10)
    newest = min(directory_client(relay).consensus.serial for relay in reachable)
    for machine in *restored, federation.c, *reachable:
        machine.kill()
    for authority, backup in zip(restored, backups, strict=True):
        authority.memory = backup
        authority.restart()
    user = federation.user()
    sim.run(120)
    assert federation.a.node.status(sim.now)["vouched_for"] < len(reachable)
    assert not directory_client(user).current and not federation.a.node.status(sim.now)["up_to_date"]
    for relay in reachable:
        relay.restart()
    sim.run_until(lambda: directory_client(user).current, 150)
    assert directory_client(user).current.serial >= newest


@pytest.mark.parametrize("are_relays_up", [False, True])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_backups_from_before_the_first_relay_do_not_confirm_each_other(is_wiped, are_relays_up):
    federation = Federation(relays=0)
    sim, a, b = federation.sim, federation.a, federation.b
    sim.run_until(lambda: directory_client(a).current and directory_client(b).current, 60)
    backups = dict(a.memory), dict(b.memory)
    relays = [federation.relay() for _ in range(4)]
    federation.settled().periods(10)
    newest = min(directory_client(relay).consensus.serial for relay in relays)
    for machine in a, b, federation.c, *([] if are_relays_up else relays):
        machine.kill()
    a.memory, b.memory = backups
    if is_wiped:
        b.wipe()
    federation.start("a", federation.network)
    federation.start("b", federation.network)
    user = federation.user()
    if not are_relays_up:
        sim.run(60)
        assert not directory_client(user).current and not a.node.status(sim.now)["up_to_date"]
        for relay in relays:
            relay.restart()
    sim.run_until(lambda: directory_client(user).current, 150, 0.1)
    assert directory_client(user).current.serial >= newest and directory_client(user).current.relays


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_network_that_a_bare_majority_has_founded_takes_its_first_relays(is_restarted):
    federation = Federation(relays=0)
    federation.c.kill()
    sim, user = federation.sim, federation.user()
    sim.run_until(lambda: directory_client(user).current and directory_client(user).current.counter > 2, 90)
    if is_restarted:
        federation.a.restart()
        federation.b.restart()
        sim.run(30)
    for _ in range(4):
        federation.relay()
    federation.settled()


def test_two_authorities_go_on_signing_if_one_restarts_while_half_of_the_relays_leave():
    federation = Federation(relays=8).settled()
    for machine in federation.c, *federation.relays[4:]:
        machine.kill()
    federation.a.restart()
    federation.sim.run_until(lambda: len(directory_client(federation.b).current.relays) == 4, 90)
