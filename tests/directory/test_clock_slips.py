"""An authority whose clock is wrong for a while votes again once it is right, and never twice in a period."""

import pytest

from lab.rigs.directory import (
    Federation,
    advance_wall_clocks,
    directory_client,
    listing,
    production_federation,
    run_to_second,
)
from lanternfish.directory import Side
from lanternfish.directory.authority.gossip import Gossip
from lanternfish.directory.consensus import SignatureSubject
from lanternfish.directory.periods import DAY, HOUR, MINUTE
from lanternfish.directory.shared_random import MIN_SHARED_RANDOM_LEAD_TIME_S
from tests.directory.test_attackers import lists_signed

YEAR = 365 * 86400


@pytest.mark.parametrize("restart", [False, True])
def test_an_authority_whose_clock_was_a_year_ahead_votes_again(restart):
    federation = Federation().settled()
    slipping = federation.c
    slipping.host.unix_offset += YEAR
    federation.sim.run(30)
    slipping.host.unix_offset -= YEAR
    if restart:
        slipping.restart()
    federation.sim.run(60)
    federation.a.kill()
    newcomer = federation.relay()
    federation.sim.run_until(lambda: listing(newcomer, federation.b), 120)


@pytest.mark.parametrize("restart", [False, True])
def test_an_authority_whose_clock_goes_back_does_not_vote_twice_in_a_period(restart, monkeypatch):
    federation = Federation().settled()
    slipping = federation.c
    federation.a.kill()
    federation.b.kill()  # so that no list is made, whose serial would rule out the earlier periods
    serials = []
    spread = Gossip.broadcast

    def record(gossip, message, now):
        if message.subject is SignatureSubject.VOTE:
            serials.append(message.serial)
        spread(gossip, message, now)

    federation.sim.run(30)
    monkeypatch.setattr(Gossip, "broadcast", record)
    federation.sim.run(60)
    before = len(serials)
    slipping.host.unix_offset -= 40
    if restart:
        slipping.clock_error = -40
        slipping.restart()
    federation.sim.run(120)
    assert 0 < before <= len(serials) == len(set(serials))


def set_clocks(machines, error):
    for machine in machines:
        machine.host.unix_offset += error - machine.clock_error
        machine.clock_error = error


@pytest.mark.parametrize("error", [YEAR, HOUR, -YEAR])
def test_correcting_two_wrong_clocks_is_enough_and_costs_no_later_period(error):
    federation = production_federation(relays=4)
    sim, wrong, relay = federation.sim, (federation.a, federation.b), federation.relays[0]
    set_clocks(wrong, error)
    sim.run(2 * HOUR)
    assert abs(directory_client(relay).status(sim.now)["age_s"] + error) < 20 * MINUTE
    set_clocks(wrong, 0)
    newcomer = federation.relay()
    run_to_second(sim, 200)
    federation.periods(1)
    for _ in range(12):
        federation.periods(1)
        assert 0 < directory_client(relay).status(sim.now)["age_s"] < 10 * MINUTE
    assert listing(newcomer, relay)
    assert not any(machine.reported("equivocation") for machine in sim.machines.values())
    if error == HOUR:
        assert directory_client(relay).consensus.serial % 600 == 0  # Earlier releases can vote again.


def test_periods_that_two_authorities_only_voted_in_are_not_lost():
    federation = production_federation(relays=4)
    wrong = federation.a, federation.b
    for machine in wrong:
        machine.node.authority.gossip.broadcast = lambda *_: None
        machine.node.authority.gossip.is_clock_outvoted = lambda now: False
    set_clocks(wrong, HOUR)
    federation.sim.run(2 * HOUR)
    set_clocks(wrong, 0)
    for machine in wrong:
        machine.restart()
    federation.periods(2)
    assert 0 < directory_client(federation.c).status(federation.sim.now)["age_s"] < 700


@pytest.mark.parametrize("has_voted", [False, True])
def test_periods_that_one_of_the_only_two_authorities_has_passed_are_not_lost(has_voted):
    federation = production_federation(relays=4)
    federation.c.kill()
    if has_voted:
        federation.a.node.authority.gossip.is_clock_outvoted = lambda now: False
    set_clocks([federation.a], 2 * HOUR)
    federation.sim.run(3 * HOUR)
    set_clocks([federation.a], 0)
    federation.periods(1)
    assert lists_signed(federation, 6) >= (3 if has_voted else 5)


def test_lists_that_are_dated_a_year_back_replace_no_guard():
    federation = Federation(relays=4).settled()
    user, authorities = federation.user(), (federation.a, federation.b, federation.c)
    paths = user.node.circuit_manager(Side.DOWNLOAD).paths
    federation.periods(2)
    paths.refresh_guards(federation.sim.now)
    terms = dict(paths._guard_sample._expiry_times)
    for error in -YEAR, 0:
        set_clocks(authorities, error)
        federation.periods(10)
        paths.refresh_guards(federation.sim.now)
    assert terms and paths._guard_sample._expiry_times == terms


def test_a_user_who_starts_while_lists_are_dated_a_year_back_keeps_its_guards():
    federation = Federation(relays=4).settled()
    user = federation.user()
    federation.periods(2)

    def terms():
        paths = user.node.circuit_manager(Side.DOWNLOAD).paths
        paths.refresh_guards(federation.sim.now)
        return dict(paths._guard_sample._expiry_times)

    before = terms()
    set_clocks((federation.a, federation.b, federation.c), -YEAR)
    federation.periods(10)
    user.restart()
    for _ in range(5):
        federation.periods(2)
        assert before and terms() == before
    assert directory_client(user).status(federation.sim.now)["age_s"] > YEAR - DAY


def test_a_brief_jump_of_two_clocks_dates_no_list():
    federation = production_federation(relays=4)
    ages = []
    client = directory_client(federation.c)
    client.on_consensus.append(lambda consensus, now: ages.append(client.status(now)["age_s"]))
    run_to_second(federation.sim, 590)
    set_clocks((federation.a, federation.b), YEAR)
    federation.periods(1)
    set_clocks((federation.a, federation.b), 0)
    federation.periods(3)
    assert ages and min(ages) > 0


def test_a_hostile_authority_gains_nothing_by_following_a_wrong_clock():
    federation = production_federation(relays=4)
    sim, cheat, relay = federation.sim, federation.a, federation.relays[0]
    cheat.node.authority.gossip.is_clock_outvoted = lambda now: False
    set_clocks((cheat, federation.b), YEAR)
    sim.run_until(lambda: directory_client(relay).status(sim.now)["age_s"] < -DAY, HOUR, 1)
    set_clocks([federation.b], 0)
    newcomer = federation.relay()
    sim.run_until(lambda: listing(newcomer, relay), 40 * MINUTE, 1)


def test_shared_random_values_and_onion_keys_are_renewed_after_a_list_from_the_future():
    federation = Federation().settled()
    authorities, relay = (federation.a, federation.b, federation.c), federation.relays[0]
    set_clocks(authorities, YEAR)
    federation.periods(12)
    set_clocks(authorities, 0)
    federation.periods(8)
    onion_key = listing(relay, federation.a).onion_key
    set_clocks(authorities, 10 * DAY)
    federation.periods(12)
    consensus = directory_client(relay).consensus
    due = (consensus.serial + MIN_SHARED_RANDOM_LEAD_TIME_S) // DAY + 2
    assert due in dict(consensus.header.shared_random.values)
    assert listing(relay, federation.a).onion_key != onion_key


@pytest.mark.parametrize("pause_s", [15, 16, 17])
def test_an_authority_that_was_paused_blames_its_clock_only_if_that_is_wrong(pause_s):
    federation = Federation().settled()
    sim, a = federation.sim, federation.a

    def complaints() -> list[str]:
        return [event["cause"] for event in a.reported("waiting") if "clock" in event["cause"]]

    a.pause()
    sim.run(5)
    for colleague in federation.b, federation.c:  # Their later messages overflow its socket.
        colleague.cut()
    sim.run(pause_s - 5)
    a.resume()
    sim.run(3)
    for colleague in federation.b, federation.c:
        colleague.heal()
    sim.run(20)
    assert not complaints()
    a.host.unix_offset += 3600
    sim.run_until(complaints, 20)


@pytest.mark.parametrize("second", [0, 0.5, 1, 1.5, 2, 2.5])
def test_authorities_that_were_suspended_together_do_not_blame_their_clocks(second):
    federation = Federation().settled()
    federation.sim.run(10 + second)
    advance_wall_clocks(federation.sim, 13)  # The monotonic clock does not count a suspension.
    federation.sim.run(20)
    for authority in federation.a, federation.b, federation.c:
        assert not [event for event in authority.reported("waiting") if "clock" in event["cause"]]
        assert directory_client(authority).status(federation.sim.now)["age_s"] < 10
