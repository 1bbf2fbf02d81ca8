"""A ban holds exactly while a majority of the authorities have it."""

from functools import partial
from ipaddress import ip_network

import pytest

from lab.rigs.directory import Federation, directory_client, key_of, secret
from lanternfish.directory import AuthoritySecret, relay_id
from lanternfish.directory.authority.ban_lists import (
    MAX_BANS,
    BanList,
    Decision,
    Decisions,
    SignedBans,
    parse_ban,
)
from lanternfish.directory.enrolment import ListingRuling, read_any_address, read_relay_description
from lanternfish.directory.messages import MessageType, register_message_handler
from lanternfish.directory.relays import CONTACT_EXTENSION_TYPE, RELEASE_EXTENSION_TYPE
from lanternfish.link import Links
from lanternfish.wire import Malformed


def ban(authority, *bans):
    authority.node.authority.bans.set_own(bans, authority.host.now)


def is_listed(relay, seen_by):
    return bool(directory_client(seen_by).current.get_reachable_or_outbound(relay_id(key_of(relay))))


def run_for_lists(federation, count, seen_by):
    for _ in range(count):
        serial = directory_client(seen_by).consensus.serial
        federation.sim.run_until(
            lambda held=serial: directory_client(seen_by).consensus.serial != held, 60, 0.1
        )


@pytest.mark.parametrize("by", ["id", "subnet", "one of each", "subnet, behind a router"])
def test_a_majority_bans_within_two_lists_and_for_good_until_one_relents(by):
    federation = Federation()
    relay = federation.relay(nat="symmetric" * ("router" in by))
    a, b, c = federation.settled().a, federation.b, federation.c
    [(host, _)] = a.node.authority.reachability.addresses_of(
        directory_client(a).current.get_reachable_or_outbound(id := relay_id(key_of(relay)))
    )
    subnet = parse_ban(f"{host}/24")
    ban(a, subnet if "subnet" in by else id)
    ban(b, id if by == "id" else subnet)
    run_for_lists(federation, 2, c)
    assert [is_listed(one, c) for one in federation.relays] == [True] * 4 + [False]

    for machine in a, c, relay:
        machine.restart()
    b.wipe()
    b.restart()
    for _ in range(12):
        federation.periods(1)
        assert not is_listed(relay, c)
    assert relay.node.publisher.status(federation.sim.now)["waiting"] == ListingRuling.BANNED.value

    ban(a)
    federation.sim.run_until(lambda: is_listed(relay, c), 90)


def test_a_lone_ban_changes_nothing_even_while_a_colleague_is_down():
    federation = Federation().settled()
    federation.c.kill()
    newcomer = federation.relay()
    ban(federation.a, *(ip_network(one.address[0]) for one in federation.relays))
    federation.settled().periods(3)
    assert all(is_listed(one, federation.b) for one in (newcomer, *federation.relays))
    assert federation.b.node.status(federation.sim.now)["bans_to_consider"] == 5


def test_the_longest_list_of_bans_reaches_the_others():
    federation = Federation().settled()
    ban(federation.a, *(parse_ban(f"2001:db8:{n:x}::/48") for n in range(MAX_BANS)))
    federation.sim.run_until(
        lambda: federation.b.node.status(federation.sim.now)["bans_to_consider"] == MAX_BANS, 30
    )


def test_only_an_authority_is_told_a_relays_release_and_contact():
    federation = Federation()
    relay = federation.relay(contact="zo\xeb@example.org")
    record = directory_client(federation.settled().a).current.get_reachable(relay_id(key_of(relay)))
    assert federation.a.node.authority.reachability.particulars_of(record).contact == "zo\xeb@example.org"
    told = []

    class Stranger:
        def __init__(self, host, now):
            self.host, links = host, Links(host)
            self.receive = links.receive
            register_message_handler(host, links, MessageType.DESCRIPTION, self.note)
            link = links.connect(relay.address, key_of(relay), now)
            for second in range(3):
                host.timer(lambda now: link.send_message(MessageType.PROBE, bytes(73), now), now + second)

        def note(self, link, reader, now):
            reader.take(32), read_any_address(reader)
            told.append(read_relay_description(reader))

    federation.d.start(Stranger)
    federation.sim.run_until(lambda: told, 10)
    assert not {RELEASE_EXTENSION_TYPE, CONTACT_EXTENSION_TYPE} & {*told[0].extensions, *record.extensions}


@pytest.mark.parametrize("text", ["", "192.0.2.7:7400", "0.0.0.0/0", "2000::/3", "fe80::1%lo", "5b1f", "7"])
def test_what_is_no_relay_or_too_wide_cannot_be_banned(text):
    with pytest.raises(ValueError, match=r"is not a relay's id|too wide"):
        parse_ban(text)


@pytest.mark.parametrize(
    "encoded", [b"\1", b"\0short", b"\4\0\0\0\0\0", b"\4\x21\1\2\3\4", bytes(17 * 2001)], ids=len
)
def test_a_colleagues_bad_list_is_dropped(encoded):
    with pytest.raises(Malformed):
        BanList.decode(encoded)


def test_bans_survive_their_encoding():
    bans = [secret(1)[:16], parse_ban("192.0.2.9/24"), parse_ban("2001:db8::1")]
    assert [*BanList.decode(BanList(bans).encode()).bans] == bans


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_authorities_that_return_with_other_disks_in_turn_get_their_bans_back(disks):
    federation = Federation().settled()
    (a, b, c, _), relay = federation.machines.values(), federation.relays[0]
    for authority in a, b:
        ban(authority, parse_ban("192.0.2.0/24"))
    federation.periods(2)
    backups = {one: dict(one.memory) if disks == "old" else {} for one in (a, b)}
    for authority in a, b:
        ban(authority, id := relay_id(key_of(relay)))
    run_for_lists(federation, 2, c)
    for authority in a, b:
        authority.wipe()
        authority.memory.update(backups[authority])
        authority.restart()
        for _ in range(5):
            federation.periods(1)
            assert not is_listed(relay, c)
        assert [*authority.node.authority.bans.own.bans] == [id]


def test_an_authority_cannot_forge_a_colleagues_bans():
    federation = Federation().settled()
    a, b, relay = federation.a, federation.b, federation.relays[0]
    ban(a, id := relay_id(key_of(relay)))
    forged = SignedBans(AuthoritySecret(secret("b")).public.signing, 1 << 60, bans=BanList([id]).encode())
    a.host.timer(partial(a.node.authority.bans._send, forged.encode()), a.host.now)
    federation.periods(4)
    assert is_listed(relay, b) and not b.node.authority.bans.own.bans


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_change_that_only_an_absent_colleague_has_outlasts_a_lost_disk_and_a_later_change(disk):
    federation = Federation().settled()
    a, b, c = federation.a, federation.b, federation.c
    lifted, lost, later, repeated = (parse_ban(f"192.0.2.{n}") for n in range(4))
    ban(a, lifted, repeated)
    federation.periods(2)
    backup = dict(a.memory) if disk == "old" else {}
    c.kill()
    ban(a, lost)
    federation.periods(2)
    b.kill()
    a.wipe()
    a.memory.update(backup)
    for authority in a, c:
        authority.restart()
    federation.periods(3)
    register = a.node.authority.bans
    assert [*register.own.bans] == [lifted, repeated]
    register.decide({later: True, repeated: True}, a.host.now)
    federation.periods(2)
    b.restart()
    federation.periods(4)
    version = register.own_version
    for authority in a, b, c:
        held = [{*one.bans} for one in authority.node.authority.bans.by_authority().values() if one.bans]
        assert held == [{lost, later, repeated}]
    federation.periods(4)
    assert register.own_version == version


def test_a_lifted_ban_that_there_is_no_room_to_remember_does_not_return():
    first, *others = (parse_ban(f"2001:db8:{n:x}::/48") for n in range(MAX_BANS + 1))
    before = Decisions({first: Decision(1, True)})
    after = Decisions({first: Decision(2, False)} | dict.fromkeys(others, Decision(3, True))).trimmed()
    assert Decisions.decode(after.encode()) == after == after.merged(before) == before.merged(after)
    assert [*after.bans().bans] == others and first not in after.by_target


@pytest.mark.parametrize(
    "encoded", [b"\1", b"\1" + bytes(9) + b"\1" + bytes(9), b"\1" + bytes(10) + bytes(17)], ids=len
)
def test_decisions_that_do_not_match_their_targets_are_dropped(encoded):
    with pytest.raises(Malformed):
        Decisions.decode(encoded)


def test_a_relay_whose_ipv6_subnet_is_banned_is_not_listed_while_that_address_is_untested():
    federation = Federation()
    relay, (a, b, c, _) = federation.relay(address6=("2600:5::1", 7000)), federation.machines.values()
    federation.settled()
    for authority in a, b:
        ban(authority, parse_ban("2600:5::/48"))
    run_for_lists(federation, 3, c)
    for _ in range(15):
        federation.periods(1)
        assert not is_listed(relay, c)
    assert relay.node.publisher.status(federation.sim.now)["waiting"] == ListingRuling.BANNED.value
