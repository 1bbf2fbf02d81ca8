"""Today's software in a network where others have upgraded. The later version is ours, made to say more."""

import hashlib
from dataclasses import replace

import pytest

from lab.internet import MBIT, Weather
from lab.rigs.directory import directory_client, key_of, listing
from lab.world import Original, World
from lanternfish.cli import federation
from lanternfish.cli.doctor import check_relay_counts
from lanternfish.directory import versions
from lanternfish.directory.authority.votes import Vote
from lanternfish.directory.consensus import SignatureSubject
from lanternfish.directory.enrolment import ListingRuling, encode_any_address
from lanternfish.directory.messages import MessageType
from lanternfish.directory.records import decode_relay, encode_relay
from lanternfish.directory.versions import (
    CURRENT_RELEASE,
    NO_UPGRADE_ADVICE,
    ProtocolVersionRange,
    ReleaseVersion,
    UpgradeAdvice,
)
from lanternfish.rendezvous import descriptors
from lanternfish.wire import Reader

TALK = Original.make("talk", [1_500_000])
NEXT = ReleaseVersion(CURRENT_RELEASE.major + 1)
CLAIM, VERDICT, FLAG, NEWS = 120, 250, 128, 99


def upgrade_authority(machine):
    voting = machine.node.authority.voting
    opinion, testify = voting._opinion, voting._sign_and_broadcast

    def judged(relay):
        return replace(relay, unknown_flags=FLAG, extensions=relay.extensions | {VERDICT: b"fine"})

    def testify_more(voting_round, subject, digest, body, now):
        if subject is SignatureSubject.VOTE:
            vote = Vote.decode(body, voting_round.base)
            vote = replace(vote, extensions=vote.extensions | {NEWS: b"news"})
            body = vote.encode(voting_round.base) + b"only for those who know"
            digest = hashlib.sha256(body).digest()
        testify(voting_round, subject, digest, body, now)

    voting._opinion = lambda now: tuple(encode_relay(judged(decode_relay(one))) for one in opinion(now))
    voting._sign_and_broadcast = testify_more


def upgrade_relay(machine, protocols):
    publisher = machine.node.publisher
    extensions = publisher._relay.extensions | {CLAIM: b"new"}
    publisher._set_own_record(replace(publisher._relay, protocols=protocols, extensions=extensions))


def advise(authorities, advice):
    for machine in authorities:
        machine.node.authority.voting._advice = advice


def causes(machine):
    return " ".join(event["cause"] for event in machine.reported("waiting"))


@pytest.mark.parametrize("seed", range(2))
def test_downloads_go_on_while_the_network_upgrades_and_an_authority_fails(seed):
    world = World(seed, Weather(rtt=(0.08, 0.3), loss=0.02))
    first, second, old = world.authorities
    world.seeder(TALK)
    world.settle()
    readers = [world.downloader(TALK, down=MBIT / 4) for _ in range(3)]
    upgrade_authority(first)
    for relay in world.relays[::3]:
        upgrade_relay(relay, ProtocolVersionRange(5, 6))
    world.sim.run(15)
    # A reader that builds no circuits may be two lists behind its guard, and so need not know yet.
    informed = [one.machine for one in readers if CLAIM in listing(world.relays[0], one.machine).extensions]
    assert len(informed) >= 2
    for machine in *world.authorities, *world.relays, *informed:
        listed = listing(world.relays[0], machine)
        assert (listed.protocols, listed.extensions[CLAIM], listed.unknown_flags) == ((5, 6), b"new", 0)

    upgrade_authority(second)
    world.sim.run(15)
    for reader in readers:
        listed = listing(world.relays[0], reader.machine)
        assert (listed.protocols, listed.extensions[CLAIM]) == ((5, 6), b"new")
    first.kill()  # so no list is signed without the authority that understands none of this
    world.sim.run(6)
    serial = directory_client(old).consensus.serial
    readers.append(world.downloader(TALK))
    assert not any(reader.saved_at for reader in readers)
    world.sim.run_until(lambda: all(reader.saved_at for reader in readers), 200)

    for machine in old, second, world.relays[1], *(reader.machine for reader in readers):
        assert directory_client(machine).consensus.serial > serial
        assert directory_client(machine).consensus.header.extensions[NEWS] == b"news"
        relays = directory_client(machine).current.relays
        assert [(one.unknown_flags, one.extensions[VERDICT]) for one in relays] == [(FLAG, b"fine")] * 12
        assert not machine.reported("equivocation")


def test_no_circuit_goes_through_a_relay_with_no_protocol_in_common():
    world = World(1)
    strangers = [world.relay(up=60 * MBIT) for _ in range(4)]
    for relay in strangers:
        upgrade_relay(relay, ProtocolVersionRange(6, 7))
    world.settle()
    world.seeder(TALK)
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.saved_at, 120)
    records = directory_client(reader.machine).consensus.records
    assert all(any(record.startswith(key_of(relay)) for record in records) for relay in strangers)
    assert [relay.node.circuit_table._admitted for relay in strangers] == [0] * 4


@pytest.mark.parametrize(
    ("version", "advice"), [(4, "operators have yet to upgrade"), (6, "upgrade Lanternfish")]
)
def test_a_reader_who_can_use_no_relay_is_told_who_has_to_upgrade(version, advice):
    world = World(1)
    for relay in world.relays:
        upgrade_relay(relay, ProtocolVersionRange(version, version))
    world.sim.run(60)
    reader = world.downloader(TALK)
    world.sim.run(30)
    assert advice in causes(reader.machine)
    assert advice in check_relay_counts(directory_client(reader.machine).current).advice


def test_a_seeder_with_no_protocol_in_common_is_passed_over_and_the_reader_is_told(monkeypatch):
    monkeypatch.setattr(descriptors, "SUPPORTED_PROTOCOL_VERSIONS", ProtocolVersionRange(6, 6))
    world = World(1)
    world.seeder(TALK)
    world.settle()
    reader = world.downloader(TALK)
    world.sim.run(30)
    assert not reader.verified and "incompatible version" in causes(reader.machine)


def test_a_recommendation_takes_a_majority_is_told_once_a_run_and_stops_nothing():
    world = World(1)
    seeder = world.seeder(TALK)
    advise(world.authorities[:1], UpgradeAdvice(NEXT, NEXT))
    world.sim.run(15)
    assert not seeder.machine.reported("upgrade")
    advise(world.authorities[1:2], UpgradeAdvice(NEXT))
    reader = world.downloader(TALK)
    world.sim.run(30)
    assert reader.saved_at
    for machine in seeder.machine, reader.machine, world.relays[0], world.authorities[2]:
        [event] = machine.reported("upgrade")
        assert f"recommends {NEXT}" in event["message"] and not event["required"]
    seeder.machine.restart()
    world.sim.run(0.01)  # too soon to have heard from anybody
    assert len(seeder.machine.reported("upgrade")) == 2


def test_a_required_upgrade_stops_old_software_which_says_why_and_loses_nothing():
    world = World(1)
    seeder = world.seeder(TALK)
    world.settle()
    guards = seeder.machine.memory["entries-seed"]
    advise(world.authorities, UpgradeAdvice(NEXT, NEXT))
    world.sim.run(30)
    reader = world.downloader(TALK)
    world.sim.run(30)
    assert not reader.verified and not directory_client(world.authorities[0]).current.relays
    for machine in reader.machine, world.relays[0]:
        assert f"needs {NEXT} or later" in causes(machine)
    assert seeder.machine.reported("upgrade")[-1]["required"]
    assert seeder.machine.memory["entries-seed"] == guards

    advise(world.authorities, NO_UPGRADE_ADVICE)  # it was a mistake
    world.sim.run_until(lambda: reader.saved_at, 300)


def test_a_user_obeys_a_required_upgrade_even_while_relays_are_listed():
    world = World(1)
    world.seeder(TALK)
    world.settle()
    for relay in world.relays:
        publisher = relay.node.publisher
        relay.node.links.message_handlers[MessageType.PROBE] = lambda link, body, now, publisher=publisher: (
            link.send_message(MessageType.DESCRIPTION, publisher._name + publisher._description, now)
        )
    advise(world.authorities, UpgradeAdvice(NEXT, NEXT))
    world.sim.run(15)
    reader = world.downloader(TALK)
    world.sim.run(20)
    assert len(directory_client(reader.machine).consensus.records) == 12
    assert not reader.verified and f"needs {NEXT} or later" in causes(reader.machine)


def test_by_default_a_directory_tells_only_the_releases_of_earlier_protocols_to_upgrade(
    monkeypatch, tmp_path
):
    words = ["--listen", "127.0.0.1:7400", "--home", str(tmp_path)]
    options = federation.run.make_context("run", words).params
    advice = UpgradeAdvice(options["recommend"], options["require"])
    assert advice.warning is None
    monkeypatch.setattr(versions, "CURRENT_RELEASE", ReleaseVersion(0, 4, 0))
    assert "needs 0.5.0 or later" in advice.mandatory_upgrade_message


def test_a_refusal_of_a_later_kind_is_still_a_refusal():
    publisher = World(1, relays=1).relays[0].node.publisher
    contact = next(iter(publisher._contacts.values()))
    addresses = 2 * encode_any_address(publisher._relay.address)
    publisher._on_ruling(contact.knock_link, Reader(b"\xff" + addresses), 0)
    assert contact.ruling is ListingRuling.UNKNOWN
