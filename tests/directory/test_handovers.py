"""A change of authorities is never forgotten or undone, and never founds a second network."""

from contextlib import suppress
from dataclasses import replace
from itertools import pairwise, product
from operator import ne
from random import Random
from string import ascii_lowercase

import pytest

from lab import MBIT
from lab.rigs.directory import (
    NETWORK,
    Federation,
    consensus_of,
    directory_client,
    fake_relay,
    network_of,
    production_federation,
    run_to_second,
)
from lanternfish.directory.authority import succession
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.consensus import Consensus, SignatureSubject, SignedHeader
from lanternfish.directory.messages import ConsensusPart, ConsensusRequest, MessageType, document_id
from lanternfish.directory.periods import HOUR, MINUTE
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.wire import Malformed, Reader
from tests.directory.test_attackers import serve
from tests.open_bugs import open_bug

RELAYS = [fake_relay(number) for number in range(3)]


def replace_c(federation, names_earlier_set=False):
    successors = federation.network_of("abd", testing=False)
    if names_earlier_set:
        successors = successors.replacing(federation.network)
    federation.c.kill()
    for name in "abd":
        federation.start(name, successors)
    return successors


def is_fresh(federation, machine):
    return directory_client(machine).status(federation.sim.now).get("age_s", HOUR) < 700


def test_a_replacement_never_founds_a_network_and_says_what_it_needs():
    federation = production_federation(relays=4)
    sim, a, first = federation.sim, federation.a, federation.network
    a.wipe()
    successors = replace_c(federation)
    federation.b.cut()  # so that only the relays can show that a network exists
    sim.run(3 * HOUR)
    assert not directory_client(a).consensus.serial and not directory_client(federation.d).consensus.serial
    assert "earlier network file" in a.reported("waiting")[-1]["cause"]

    federation.b.heal()
    federation.start("a", first)
    sim.run_until(lambda: directory_client(a).current, 5 * MINUTE, 1)
    federation.start("a", successors)
    sim.run(30 * MINUTE)
    assert is_fresh(federation, federation.d) and len(directory_client(federation.d).current.relays) == 4


@pytest.mark.parametrize("c_still_runs", [False, True])
@pytest.mark.parametrize("failing", "ab")
def test_lists_go_on_if_a_remaining_authority_fails_just_after_the_handover(failing, c_still_runs):
    federation = production_federation(relays=4)
    sim, successors = federation.sim, replace_c(federation)
    if c_still_runs:
        federation.c.restart()
    remaining = federation.a, federation.b
    sim.run_until(lambda: all(directory_client(one).network == successors for one in remaining), HOUR, 1)
    federation.machines[failing].kill()
    sim.run(30 * MINUTE)
    assert is_fresh(federation, federation.d) and is_fresh(federation, federation.relays[0])
    held = directory_client(federation.d).consensus
    assert held.header.network == successors and not held.lacks_handovers and held.handovers


def test_an_authority_that_withholds_its_signature_cannot_hold_up_a_handover_that_it_voted_for():
    federation = production_federation(relays=4)
    successors = replace_c(federation)
    federation.c.restart()
    federation.b.node.authority.voting._sign = lambda *_: None
    federation.sim.run_until(lambda: directory_client(federation.a).network == successors, 30 * MINUTE, 1)


@pytest.mark.parametrize("relays_restart", [False, True])
def test_relays_hear_of_a_handover_at_once_although_it_changes_every_seat(relays_restart):
    federation = production_federation(relays=4)
    sim, first = federation.sim, federation.network
    federation.machines |= dict.fromkeys(ascii_lowercase[4:], federation.d)
    names, successors = next(
        (names, successors)
        for names in map("".join, product(["ab", "ac", "bc"], ascii_lowercase[3:]))
        if all(map(ne, first.authorities, (successors := federation.network_of(names, False)).authorities))
    )
    run_to_second(sim, 200)
    for name in names:
        federation.start(name, successors)
    if relays_restart:
        run_to_second(sim, 55)  # Seconds before the handover, so they have verified no credential yet.
        for relay in federation.relays:
            relay.restart()
    sim.run_until(lambda: directory_client(federation.machines[names[0]]).network == successors, HOUR, 1)
    sim.run(2 * MINUTE)
    assert all(directory_client(relay).network == successors for relay in federation.relays)


def keep_handovers_secret(hostile):
    """Makes an authority sign all but handovers. Returns a function that completes the first of those."""
    voting, rounds = hostile.node.authority.voting, []
    send = voting._sign_and_broadcast

    def send_all_but_handovers(voting_round, subject, *rest):
        if subject is SignatureSubject.LIST and voting_round.outcome[0].successor:
            rounds.append(voting_round)
        else:
            send(voting_round, subject, *rest)

    def complete():
        header, records = rounds[0].outcome
        heard = rounds[0].unequivocal_messages(SignatureSubject.LIST)
        signatures = {seat: message.signature for seat, message in heard.items()}
        seat = header.network.authority_index(voting._secret.public)
        signatures[seat] = voting._secret.sign(header.bytes_to_sign)
        return rounds[0].base.build_successor(SignedHeader(header, signatures), records)

    voting._sign_and_broadcast = send_all_but_handovers
    return complete


@pytest.mark.parametrize("c_still_runs", [True, False])
def test_a_handover_that_is_published_hours_late_takes_nobody_back(c_still_runs):
    federation = production_federation(relays=4)
    replace_c(federation)
    if c_still_runs:
        federation.c.restart()
    complete = keep_handovers_secret(federation.b)
    federation.sim.run(2 * HOUR)
    client = directory_client(federation.relays[0])
    before = client.current.counter
    with suppress(Malformed):
        client.adopt_consensus(client.consensus.parse_and_verify_next(complete().encode_document()), 0)
    assert client.current.counter >= before


@pytest.mark.parametrize("names", ["abd", "ace"], ids=["tried again", "b is replaced instead"])
def test_a_newcomer_who_is_given_a_withheld_handover_goes_on_to_the_networks_lists(names):
    federation = production_federation(relays=4)
    sim, federation.machines["e"] = (
        federation.sim,
        federation.sim.machine("e", up=100 * MBIT, down=100 * MBIT),
    )
    replace_c(federation, names_earlier_set=True)
    complete = keep_handovers_secret(federation.b)
    sim.run(HOUR)
    newcomers = [federation.user(), federation.relay()]
    for newcomer in newcomers:
        newcomer.cut()
        directory_client(newcomer).receive_document(complete().encode_document(), sim.now)
    federation.b.kill()
    successors = federation.network_of(names, testing=False).replacing(federation.network)
    for name in names:
        federation.start(name, successors)
    sim.run(30 * MINUTE)
    for newcomer in newcomers:
        newcomer.heal()
    sim.run(30 * MINUTE)
    held = directory_client(federation.a).consensus
    for newcomer in newcomers:
        ours = directory_client(newcomer).consensus
        assert ours.header.network == successors and ours.serial > complete().serial + HOUR / 2
        assert [one.header for one in ours.handovers] == [one.header for one in held.handovers]


@pytest.mark.parametrize("d_knows_the_earlier_set", [True, False])
def test_the_new_authority_signs_nothing_on_top_of_a_withheld_handover(d_knows_the_earlier_set):
    federation = production_federation(relays=4)
    sim, b, d = federation.sim, federation.b, federation.d
    replace_c(federation, names_earlier_set=d_knows_the_earlier_set)
    complete = keep_handovers_secret(b)
    sim.run(2 * HOUR)
    withheld, client = complete(), directory_client(federation.relays[0])
    directory_client(b).consensus, before = withheld, client.current.counter
    directory_client(b).receive_document = lambda *_: None
    b.node.authority.voting._catch_up.may_vote = lambda now: True
    serve(federation.relays[1], lambda ask: [ConsensusPart(b"", ask.serial)])  # The hostile operator's relay.
    directory_client(d).receive_document(withheld.encode_document(), sim.now)
    counters = [before]
    client.on_consensus.append(lambda consensus, now: counters.append(consensus.header.counter))
    sim.run(HOUR)
    assert counters == sorted(counters)


def test_a_handover_that_introduced_a_set_gives_no_power_to_its_signers():
    successors = network_of("abd")
    handover = consensus_of(RELAYS, 10, by="ab", successor=successors)
    held = Consensus.empty(successors).parse_and_verify_next(handover.encode_document())
    for successor in None, network_of("axy"), successors:
        with pytest.raises(Malformed):
            held.parse_and_verify_next(consensus_of([], 20, by="ac", successor=successor).encode_document())
    again = consensus_of(RELAYS, 20, by="ab", successor=successors)
    assert held.parse_and_verify_next(again.encode_document()).supersedes(held)


def publish_without_own_signature(hostile):
    """Makes an authority vote but never sign, and adopt whatever the others' signatures are enough for."""
    voting = hostile.node.authority.voting
    send = voting._sign_and_broadcast

    def send_only_votes(voting_round, subject, *rest):
        if subject is SignatureSubject.VOTE and not directory_client(hostile).consensus.handovers:
            send(voting_round, subject, *rest)

    voting._sign_and_broadcast = send_only_votes


def longest_wait_for_a_list(federation, duration):
    sim = federation.sim
    times = [sim.now]
    directory_client(federation.relays[0]).on_consensus.append(lambda consensus, now: times.append(sim.now))
    sim.run(duration)
    return max(later - earlier for earlier, later in pairwise([*times, sim.now]))


@pytest.mark.parametrize("c_has_the_new_file", [False, True])
def test_an_authority_that_withholds_its_signature_from_a_handover_cannot_stop_lists(c_has_the_new_file):
    federation = production_federation(relays=4)
    successors = replace_c(federation, names_earlier_set=True)
    federation.start("c", successors if c_has_the_new_file else federation.network)
    publish_without_own_signature(federation.b)
    assert longest_wait_for_a_list(federation, 2 * HOUR) < 32 * MINUTE
    federation.b.restart()
    federation.sim.run(40 * MINUTE)
    assert directory_client(federation.a).network == successors and is_fresh(federation, federation.d)


def add_d(federation):
    enlarged = federation.network_of("abcd", testing=False).replacing(federation.network)
    for name in "abcd":
        federation.start(name, enlarged)
    return enlarged


def test_an_authority_that_is_down_while_a_fourth_is_added_does_not_stop_lists():
    federation = production_federation(relays=4)
    enlarged = add_d(federation)
    federation.c.kill()
    assert longest_wait_for_a_list(federation, 2 * HOUR) < 32 * MINUTE
    federation.c.restart()
    federation.sim.run(40 * MINUTE)
    assert directory_client(federation.a).network == enlarged and is_fresh(federation, federation.d)


def test_an_authority_that_withholds_its_signature_while_a_fourth_is_added_cannot_stop_lists():
    federation = production_federation(relays=4)
    add_d(federation)
    publish_without_own_signature(federation.c)
    assert longest_wait_for_a_list(federation, 2 * HOUR) < 32 * MINUTE


def test_two_hostile_authorities_of_four_cannot_give_a_forged_list_to_one_that_lost_its_disk():
    federation = production_federation(relays=4)
    sim, d, enlarged = federation.sim, federation.d, add_d(federation)
    sim.run(30 * MINUTE)
    serial = directory_client(d).consensus.serial + 600
    forged = consensus_of(RELAYS, serial, by="ab", network=federation.network, successor=enlarged)
    document = forged.encode_document()
    for hostile in federation.a, federation.b:
        serve(hostile, lambda ask: [ConsensusPart(b"", serial, document_id(document), 1, 0, document)])
    federation.c.cut()
    d.wipe()
    d.restart()
    sim.run(2 * MINUTE)
    assert directory_client(d).consensus.header != forged.header
    federation.c.heal()
    sim.run(20 * MINUTE)
    assert len(directory_client(d).current.relays) == 4


def test_a_handover_introduces_a_set_only_if_a_majority_of_that_set_signed_it():
    successors = network_of("abd")
    genuine = consensus_of(RELAYS, by="ab", successor=successors)
    assert Consensus.empty(successors).parse_and_verify_next(genuine.encode_document()) == genuine
    for other in (
        consensus_of(RELAYS, by="axy", network=network_of("axy"), successor=successors),
        consensus_of(RELAYS, by="ab", successor=network_of("abe")),
        consensus_of(RELAYS, by="ab"),
    ):
        with pytest.raises(Malformed):
            Consensus.empty(successors).parse_and_verify_next(other.encode_document())


def test_lists_go_on_if_a_hostile_authority_leaves_its_signature_out_of_the_handover():
    federation = production_federation(relays=4)
    successors, held = replace_c(federation, names_earlier_set=True), directory_client(federation.a).consensus
    federation.b.kill()
    handover = consensus_of(
        [], held.serial + 600, by="ac", network=federation.network, successor=successors, after=held
    )
    directory_client(federation.a).adopt_consensus(handover, federation.sim.now)
    federation.sim.run(HOUR)
    assert is_fresh(federation, federation.a)


@pytest.mark.parametrize("d_was", ["restarted", "wiped"])
def test_the_retired_key_does_not_count_again_at_the_new_authority(d_was):
    federation = production_federation(relays=4)
    sim, d, _ = federation.sim, federation.d, replace_c(federation, names_earlier_set=True)
    sim.run(HOUR)
    serial = directory_client(d).consensus.serial + 600
    forged = consensus_of(RELAYS, serial, by="ac", network=federation.network, successor=network_of("axy"))
    document = forged.encode_document()
    serve(federation.a, lambda ask: [ConsensusPart(b"", serial, document_id(document), 1, 0, document)])
    federation.b.cut()
    if d_was == "wiped":
        d.wipe()
    d.restart()
    sim.run(2 * MINUTE)
    assert directory_client(d).consensus.header != forged.header


def test_a_new_authority_says_when_it_is_in_office():
    federation = production_federation(relays=4)
    sim, d = federation.sim, federation.d
    federation.start("d", successors := federation.network_of("abd", False).replacing(federation.network))
    sim.run(30 * MINUTE)
    assert not d.node.status(sim.now)["in_office"]
    for name in "ab":
        federation.start(name, successors)
    sim.run(21 * MINUTE)
    assert d.node.status(sim.now)["in_office"]


def test_a_new_authority_whose_file_names_the_wrong_earlier_set_takes_office_all_the_same():
    federation = production_federation(relays=4)
    sim, d = federation.sim, federation.d
    federation.start("d", replace_c(federation).replacing(network_of("abx")))
    sim.run(30 * MINUTE)
    d.restart()
    assert d.node.status(sim.now)["in_office"] and is_fresh(federation, d)


def test_a_replacement_whose_file_calls_the_network_new_goes_ahead_with_a_warning():
    federation = production_federation(relays=4)
    for name in "abd":
        federation.start(name, federation.network_of("abd", testing=False).replacing(None))
    federation.sim.run(30 * MINUTE)
    assert "--replaces" in federation.a.reported("warning")[0]["message"]
    assert len(directory_client(federation.d).current.relays) == 4


def test_a_new_network_is_founded_without_an_authority_that_never_starts():
    federation = production_federation(relays=0)
    federation.c.kill()
    federation.relay()
    federation.settled(3 * HOUR)


def founding_with_a_liar(file_says_new=True):
    federation = Federation()
    for name in "" if file_says_new else "abc":
        federation.start(name, federation.network_of("abc"))
    document = consensus_of([], by="cxy", network=network_of("cxy", testing=True)).encode_document()
    serve(federation.c, lambda ask: [ConsensusPart(b"", 1, document_id(document), 1, 0, document)])
    federation.sim.run(2 * MINUTE)
    return federation


def test_one_hostile_founder_cannot_prevent_the_founding():
    assert directory_client(founding_with_a_liar().a).current


def test_waiting_founders_name_the_authority_that_signed_for_another_set():
    federation = founding_with_a_liar(file_says_new=False)
    liar = federation.c.node.authority.voting._secret.public
    assert liar.as_text[:12] in federation.a.reported("waiting")[-1]["cause"]


@pytest.mark.parametrize("relays_answer", [True, False])
def test_an_old_disk_and_the_replaced_authority_cannot_undo_a_handover(relays_answer):
    federation = production_federation(relays=4)
    sim, a = federation.sim, federation.a
    backup, successors = dict(a.memory), replace_c(federation)
    sim.run(HOUR)
    federation.b.cut()
    if not relays_answer:
        # The old set is then told that it is up to date, and signs more lists than the new one.
        federation.d.cut()
        for relay in federation.relays:
            serve(relay, lambda ask: [ConsensusPart(b"", ask.serial)])
        federation.start("c", federation.network)
    a.kill()
    a.memory = backup
    federation.start("a", successors if relays_answer else federation.network)
    federation.c.restart()
    sim.run(20 * MINUTE if relays_answer else 2 * HOUR)
    if not relays_answer:
        assert is_fresh(federation, a) and directory_client(a).network != successors
    federation.b.heal()
    federation.d.heal()
    sim.run(30 * MINUTE)
    for authority in a, federation.b, federation.c, federation.d:
        assert directory_client(authority).network == successors and is_fresh(federation, authority)


def test_a_sets_lists_supersede_the_later_lists_of_its_predecessors_whose_handover_is_followed_once():
    successors = network_of("abd")
    handover = consensus_of(RELAYS, 10, successor=successors)
    fork = consensus_of(RELAYS, 99)
    genuine = consensus_of(RELAYS, 20, by="ad", network=successors, after=handover)
    assert fork.parse_and_verify_next(genuine.encode_document()).supersedes(fork)
    assert not fork.supersedes(genuine) and not handover.supersedes(fork)
    back = consensus_of(RELAYS, 30, by="ad", network=successors, successor=NETWORK, after=handover)
    held = Consensus.empty(NETWORK).parse_and_verify_next(back.encode_document())
    with pytest.raises(Malformed):
        held.parse_and_verify_next(handover.encode_document())


@pytest.mark.parametrize("d_hides_it", [False, True])
def test_authorities_that_lost_their_disks_learn_the_handover_again(d_hides_it):
    federation = production_federation(relays=4)
    sim, d = federation.sim, federation.d
    replace_c(federation)
    sim.run(HOUR)
    for authority in federation.a, federation.b:
        authority.wipe()
        authority.restart()
        if d_hides_it:
            client, held = directory_client(authority), directory_client(d).consensus
            stripped = Consensus(held.signed, held.records).encode_document()
            client.adopt_consensus(client.consensus.parse_and_verify_next(stripped), sim.now)
        sim.run(30 * MINUTE)
    federation.a.restart()
    federation.b.kill()
    newcomer = federation.user()  # with the first network file
    sim.run_until(lambda: directory_client(newcomer).current, MINUTE)


def test_earlier_handovers_are_learnt_from_a_source_that_is_a_list_behind():
    successors, host = network_of("abd"), Host(Random(1), 0)
    client = DirectoryClient(host, Links(host), successors, 0, caches=None)
    handover = consensus_of(RELAYS, 10, by="ab", successor=successors)
    for serial, after in (30, None), (20, handover):
        listed = consensus_of(RELAYS, serial, by="ad", network=successors, after=after)
        client.receive_document(listed.encode_document(), 0)
    assert client.consensus.serial == 30 and client.consensus.handovers == handover.handovers


def test_a_forged_history_is_not_kept():
    federation = production_federation(relays=2)
    successors = replace_c(federation)
    federation.sim.run(HOUR)
    held = directory_client(federation.d).consensus
    forged = consensus_of([], 10, by="axy", network=network_of("axy"), successor=successors)
    document = Consensus(held.signed, held.records, forged.handovers).encode_document()
    assert held.handovers and not Consensus.empty(successors).parse_and_verify_next(document).handovers


def test_changing_two_authorities_at_once_is_refused_and_founds_nothing():
    federation = production_federation(relays=4)
    sim, a = federation.sim, federation.a
    federation.machines["e"] = sim.machine("e")
    unrelated = federation.network_of("ade", testing=False)
    for name in "ade":
        federation.start(name, unrelated)
    sim.run(3 * HOUR)
    assert "too many directories at once" in a.reported("warning")[0]["message"]
    assert directory_client(a).network == federation.network and is_fresh(federation, a)
    assert not directory_client(federation.d).consensus.serial


def test_returning_to_an_earlier_network_file_is_refused_aloud():
    federation = production_federation(relays=4)
    successors = replace_c(federation)
    federation.sim.run(HOUR)
    for name in "abc":
        federation.start(name, federation.network)
    federation.sim.run(30 * MINUTE)
    for authority in federation.a, federation.b, federation.c:
        [warning] = authority.reported("warning")
        assert "an earlier set" in warning["message"] and directory_client(authority).network == successors


def ignore_requests_for_handovers(relay):
    """Makes a relay go by the asker's serial, as those of the earlier release do."""
    handlers = relay.node.links.message_handlers
    on_ask = handlers[MessageType.ASK]

    def on_earlier_ask(link, body, now):
        ask = ConsensusRequest.read(Reader(body))
        on_ask(link, replace(ask, lacks_handovers=not ask.serial).encode(), now)

    handlers[MessageType.ASK] = on_earlier_ask


@pytest.mark.parametrize(("periods_since_upgrade", "are_relays_upgraded"), [(0, True), (5, True), (0, False)])
@pytest.mark.parametrize("starts_with_first_file", [True, False])
def test_a_handover_from_before_an_upgrade_outlasts_the_disk_of_the_last_founder(
    starts_with_first_file, periods_since_upgrade, are_relays_upgraded, monkeypatch
):
    federation = Federation().settled()
    sim, first, a = federation.sim, federation.network, federation.a
    federation.machines["e"] = sim.machine("e", up=100 * MBIT, down=100 * MBIT)
    with monkeypatch.context() as earlier_release:  # Its lists name no handovers, and newcomers keep none.
        earlier_release.setattr(succession, "HANDOVERS_EXTENSION_TYPE", 100)
        earlier_release.setattr(Consensus, "_with_unnamed_history", lambda consensus, offered: consensus)
        for names, retired in ("abd", federation.c), ("ade", federation.b):
            retired.kill()
            for name in names:
                federation.start(name, last := federation.network_of(names))
            federation.periods(10)
            newcomer = directory_client(federation.machines[names[-1]])
            newcomer.consensus = replace(newcomer.consensus, handovers=())
    federation.periods(periods_since_upgrade)
    for relay in [] if are_relays_upgraded else federation.relays:
        ignore_requests_for_handovers(relay)
    a.wipe()
    federation.start("a", first if starts_with_first_file else last)
    sim.run_until(lambda: directory_client(a).current, 120)
    federation.start("a", last)
    federation.periods(5)
    user = federation.user()
    sim.run_until(lambda: directory_client(user).current, 30)


@open_bug("one_failure_after_a_handover_stops_all_lists")
def test_a_withheld_signature_stops_no_lists_although_the_new_file_does_not_name_the_earlier_set():
    federation = production_federation(relays=4)
    federation.start("c", replace_c(federation))
    publish_without_own_signature(federation.b)
    assert longest_wait_for_a_list(federation, 2 * HOUR) < 32 * MINUTE
