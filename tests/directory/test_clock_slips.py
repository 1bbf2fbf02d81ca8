"""An authority whose clock is wrong for a while votes again once it is right, and never twice in a period."""

import pytest

from lab.rigs.directory import Federation, listing
from lanternfish.directory.authority.gossip import Gossip
from lanternfish.directory.consensus import SignatureSubject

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
