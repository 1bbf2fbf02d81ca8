"""A user who has left an abandoned sequence of lists never goes back to it."""

from contextlib import nullcontext
from dataclasses import replace

import pytest

from lab.rigs.directory import consensus_of, directory_client, production_federation
from lanternfish.directory.consensus import ABANDONED_AFTER_S, COUNTER_EXTENSION_TYPE
from lanternfish.directory.periods import HOUR, MINUTE
from lanternfish.host import RESERVE_CONSENSUS_KEY, SAVED_CONSENSUS_KEY
from lanternfish.runtime.saved_state import SavedState
from lanternfish.wire import NO_EXTENSIONS
from tests.runtime.test_reserve import full_disk


def user_of_a_restored_network():
    """Returns the simulator, a user who follows a wholly restored network, and the list that it left."""
    federation = production_federation(relays=4)
    sim, servers = federation.sim, [federation.a, federation.b, federation.c, *federation.relays]
    backups = [dict(server.memory) for server in servers]
    user = federation.user()
    sim.run(6 * HOUR)
    abandoned = directory_client(user).consensus
    for server, backup in zip(servers, backups, strict=True):
        server.kill()
        server.memory = backup
        server.restart()
    federation.c.kill()  # With every authority, the counter would catch up at once.
    sim.run(4 * HOUR)
    held = directory_client(user).consensus
    assert held.serial > abandoned.serial and held.header.counter < abandoned.header.counter
    return sim, user, abandoned


def test_a_user_who_was_away_for_hours_refuses_a_replay_of_the_abandoned_list():
    sim, user, abandoned = user_of_a_restored_network()
    held = directory_client(user).consensus
    user.kill()
    sim.run(3 * HOUR)
    user.restart()
    client = directory_client(user)
    client.adopt_consensus(client.consensus.parse_and_verify_next(abandoned.encode_document()), sim.now)
    assert client.status(sim.now)["serial"] == held.serial


def test_a_restart_does_not_bring_back_an_abandoned_list_from_the_reserve():
    sim, user, abandoned = user_of_a_restored_network()
    held = directory_client(user).consensus
    user.kill()
    user.memory[RESERVE_CONSENSUS_KEY] = abandoned.encode_document()  # The disk was full at the time.
    user.restart()
    assert directory_client(user).status(sim.now)["serial"] == held.serial


def test_an_old_list_with_a_future_date_cannot_displace_a_fresh_one_as_its_date_draws_near():
    # A hostile authority can get one signed by a colleague whose clock is ahead, and keep it to itself.
    fresh, withheld = list_of(serial=HOUR, counter=100), list_of(HOUR + ABANDONED_AFTER_S + 1, 50)
    assert not withheld.is_newer_for_user(fresh, HOUR + 10 * MINUTE)
    assert withheld.is_newer_for_user(fresh, 5 * HOUR)


def document_of(serial, counter):
    return list_of(serial, counter).encode_document()


def list_of(serial, counter):
    consensus = consensus_of([], serial)
    extensions = NO_EXTENSIONS | {COUNTER_EXTENSION_TYPE: counter.to_bytes(8)}
    header = replace(consensus.header, extensions=extensions)
    return replace(consensus, signed=replace(consensus.signed, header=header))


@pytest.mark.parametrize("is_full", [False, True])
def test_a_saved_abandoned_list_does_not_keep_its_replacement_off_the_disk(tmp_path, is_full):
    old, new = document_of(serial=HOUR, counter=100), document_of(serial=5 * HOUR, counter=50)
    path = tmp_path / "user.db"

    def save(document):
        state = SavedState(path)
        state.queue_for_saving({SAVED_CONSENSUS_KEY: document})
        state.save()

    save(old)
    if is_full:
        with full_disk(tmp_path):
            save(old)
            save(new)
    else:
        save(new)
    assert new in SavedState(path).load().values()


def save_in_turn(path, is_full, *saves):
    """Saves each document through its command's state, and returns what a restart finds on the disk."""
    with full_disk(path.parent) if is_full else nullcontext():
        for state, document in saves:
            state.queue_for_saving({SAVED_CONSENSUS_KEY: document})
            state.save()
    return SavedState(path).load().values()


@pytest.mark.parametrize("is_full", [False, True])
def test_a_relay_which_goes_by_the_counter_can_always_replace_the_list_that_it_saved(tmp_path, is_full):
    path, lower, higher = tmp_path / "relay.db", document_of(5 * HOUR, 50), document_of(HOUR, 100)
    state = SavedState(path)
    save_in_turn(path, False, (state, document_of(1, counter=1)))
    assert higher in save_in_turn(path, is_full, (state, lower), (state, higher))
