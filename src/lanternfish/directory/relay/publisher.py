"""Registers a relay with the authorities, answers their probes, and reports when the relay is listed.

The relay sends KNOCK to ask to be listed, and each authority's RULING says how it sees the relay. If a
majority see the relay at another address, the relay adopts that address. If a majority cannot reach the
relay, it also applies as outbound-only. It keeps applying for its own address meanwhile, so that it becomes
an ordinary relay as soon as its port is opened.
"""

import math
from collections import Counter
from dataclasses import dataclass, field, replace
from ipaddress import ip_address
from statistics import mode
from typing import Any

from lanternfish.crypto import SIGNATURE_SIZE, PrivateKey
from lanternfish.directory.addresses import is_public_address, provider_subnet
from lanternfish.directory.calls import ReachabilityCallFilter, reachability_call_secret
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.enrolment import (
    LISTING_RULINGS_BY_CODE,
    NONCE_SIZE,
    ListingRuling,
    as_outbound_only,
    authority_credential_to_sign,
    encode_any_address,
    encode_relay_description,
    read_any_address,
    with_particulars,
)
from lanternfish.directory.forgeries import RateLimitedVerifier
from lanternfish.directory.keys import AuthorityKey
from lanternfish.directory.messages import MessageType, register_message_handler
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.records import MAX_ENCODABLE_RELAY_CAPACITY
from lanternfish.directory.relay.onion_keys import OnionKeys
from lanternfish.directory.relay.standing_links import StandingLinks
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE, Relay, Side, side_of_subnet
from lanternfish.directory.trains import MAX_PACKET_TRAIN_ATTEMPTS, packet_train_cell_count, send_packet_train
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Malformed, Reader

SAVED_SIDE_KEY = "side"
SAVED_SERVED_SIDE_KEY = "served-on-side"

# After this many probe intervals without a probe, the relay assumes that the authority has forgotten it.
FORGOTTEN_AFTER_PROBE_INTERVALS = 3
# After this many without a message from any authority, it reports that none answers. It has knocked by then.
SILENT_AFTER_PROBE_INTERVALS = 8
# The first delay between a relay's requests to be listed. It doubles with each request, up to the limit
# below.
INITIAL_KNOCK_BACKOFF_S = 1.0
MAX_KNOCK_BACKOFF_PROBE_INTERVALS = 5
# A listed relay that learned its address from the authorities asks them again after this many probe
# intervals.
ADDRESS_RECHECK_PROBE_INTERVALS = 5
# A relay trusts a refusal only after this many requests. An authority repeats its last ruling while it tests
# again, so the first few rulings may date from before the relay started.
KNOCKS_BEFORE_TRUSTING_REFUSAL = 4
# After being listed, a relay waits this long before reporting that it is ready, so that other nodes can get
# the same consensus.
CONSENSUS_PROPAGATION_DELAY_S = 3.0
# An unlisted relay waits this long before telling its operator why it is not listed.
LISTING_REPORT_DELAY_S = 15.0
# A relay sends at most this many packet trains to one authority in each `remeasure` period, so that a hostile
# authority cannot waste its bandwidth.
MAX_PACKET_TRAINS_PER_AUTHORITY = 3 * MAX_PACKET_TRAIN_ATTEMPTS

# The placeholder address that a relay listening on all interfaces announces until the authorities tell it its
# public address.
PLACEHOLDER_OWN_IP = "127.0.0.1"
WRONG_ADDRESS_RULINGS = (ListingRuling.WRONG_ADDRESS, ListingRuling.PRIVATE)

NO_ANSWER_MESSAGE = (
    "no directory answers: check the network file, and that UDP packets of 1,280 bytes can leave this machine"
    " (`lanternfish doctor` tests both)"
)
CHECKING_OUTBOUND_MESSAGE = (
    "the directories cannot reach this relay, and are checking it over the connections that it opens"
)
OUTBOUND_ONLY_MESSAGE = (
    "This relay cannot be reached from the internet, so it carries downloads only over links that it opens"
    " itself. If you forward UDP port {port} to it, it can also be an entry relay, carry seeders' traffic,"
    " and help people to find collections."
)
OTHER_SIDE_MESSAGE = (
    "This relay's subnet or family is on the other side, so it carries downloads only over links that it"
    " opens itself. Either the relay has moved, or its --side is wrong. To make it an entry relay, correct"
    " or omit --side, and give it a new home folder, which resets its uptime history."
)
REACHABLE_MESSAGE = (
    "The directories can reach this relay now, so it can serve in every position of a circuit."
)


@dataclass(slots=True)
class AuthorityContact:
    """The state of a relay's registration with one authority."""

    calls: ReachabilityCallFilter
    knock_link: Link | None = None
    probe_link: Link | None = None
    # The authority's identifying signature, cached once it has been verified.
    credential: bytes = b""
    # The authority's latest answer to the relay's application at its own address.
    ruling: ListingRuling | None = None
    # The authority's latest answer to the relay's application as outbound-only.
    outbound_ruling: ListingRuling | None = None
    # The IP address from which the authority sees the relay. Older authorities do not report it.
    sees_us_at: str | None = None
    probed_at: float = -math.inf
    ruled_at: float = -math.inf
    hinted_at: float = -math.inf
    knocks: int = 0
    knock_at: float = -math.inf
    knock_backoff: float = INITIAL_KNOCK_BACKOFF_S
    # The circuit id and the time of each packet train recently sent to this authority.
    trains: list[tuple[int, float]] = field(default_factory=list)

    def reset_knock_backoff(self, now: float) -> None:
        self.knocks = 0
        self.knock_at = now
        self.knock_backoff = INITIAL_KNOCK_BACKOFF_S


class RelayPublisher:
    """Gets a relay listed in the consensus, as reachable if possible and otherwise as outbound-only."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        identity: PrivateKey,
        address: Address,
        side: Side | None,
        upload: float,
        family: str | None,
        now: float,
        address6: Address | None = None,
        operator_contact: str | None = None,
    ) -> None:
        """If `side` is None, the relay keeps its saved side, or derives a side from its public subnet."""
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._periods = directory_client.periods
        self._identity = identity
        self._family = family
        self._operator_contact = operator_contact
        # Whether the relay is free to take the other side, if the authorities refuse its first choice.
        self._may_switch_side = side is None
        self._side_switches = 0
        if side:
            host.save_value(SAVED_SIDE_KEY, side.value.encode())
        if ip_address(address[0]).is_unspecified:
            address = PLACEHOLDER_OWN_IP, address[1]
        self.onion_keys = OnionKeys(host, directory_client, identity)
        self.onion_keys.on_change = lambda: self._set_own_record(self._relay)
        capacity = max(1, min(round(upload), MAX_ENCODABLE_RELAY_CAPACITY))
        self._set_own_record(
            Relay(identity.public, address, self._side_at(address), capacity, address6=address6)
        )
        self._standing_links = StandingLinks(host, links, directory_client, identity)
        self._contacts: dict[AuthorityKey, AuthorityContact] = {}
        self._verifier = RateLimitedVerifier()
        self._withdrawn = self._ready = False
        self._told_outbound_only = False
        self._was_told_address = False
        self._listed_since = math.inf
        self._heard_at = now  # The time of the latest probe or ruling from any authority.
        self._has_fallen_silent = False  # Whether the relay is not ready only because no authority is heard.
        self._explain_at = now + LISTING_REPORT_DELAY_S
        self._cause: str | None = None
        self._timer = host.timer(self._on_timer, now)
        directory_client.listeners.append(self._timer.set)
        links.accept_reachability_calls(self._admits_call)
        register_message_handler(host, links, MessageType.PROBE, self._on_probe)
        register_message_handler(host, links, MessageType.GAUGE, self._on_gauge)
        register_message_handler(host, links, MessageType.RULING, self._on_ruling)

    def request_delisting(self, now: float) -> None:
        """Asks the authorities to leave this relay out of the next consensus."""
        self._withdrawn, self._ready = True, False
        self._standing_links.stop(now)
        for contact in self._contacts.values():
            if contact.probe_link:
                self._describe(contact.probe_link, now)

    def request_relisting(self, now: float) -> None:
        self._withdrawn, self._listed_since, self._explain_at = False, math.inf, now + LISTING_REPORT_DELAY_S
        self._contacts.clear()
        self._timer.set(now)

    def change_address(self, address: Address, now: float) -> None:
        """Registers the relay at a new address, for example after its provider changed the address."""
        if address != self._relay.address:
            self._set_own_record(replace(self._relay, address=address, side=self._side_at(address)))
            if not self._withdrawn:
                self.request_relisting(now)

    def status(self, now: float) -> dict[str, Any]:
        # Somebody else's traffic shows that the authorities are down, rather than this relay's line.
        since = self._silence_began_before(now)
        is_cut_off = self._heard_at < since and not self._links.has_heard_anybody_since(since)
        # Only a majority of the authorities can tell a relay its public address.
        rulings, network = (
            [one.ruling for one in self._all_contacts() if one.ruling],
            self._directory_client.network,
        )
        is_untold = len(rulings) < network.majority_size and (
            self._relay.address[0] == PLACEHOLDER_OWN_IP or not is_public_address(self._relay.address)
        )
        listed = None if is_cut_off else self._listing(at_any_address=is_untold)
        return {
            "id": self._relay.id.hex(),
            "listed": listed is not None,
            "outbound_only": listed is not None and listed.outbound_only,
            "anchors": self._standing_links.linked_anchor_count,
            "side": self._relay.side.value,
            "rated_capacity": listed.capacity if listed else None,
            "directories": [self._authority_status_text(contact, now) for contact in self._all_contacts()],
            "waiting": None if self._ready or self._withdrawn else self._explain(now),
        }

    @property
    def side(self) -> Side:
        return self._relay.side

    def _side_at(self, address: Address) -> Side:
        """Returns the relay's saved side, or otherwise derives one from its subnet.

        All relays in a subnet must be on one side, so the derivation gives them the same answer.
        """
        kept = next(
            (side for side in Side if side.value.encode() == self._host.load_saved_value(SAVED_SIDE_KEY)),
            None,
        )
        neighbourhood = provider_subnet(address, self._directory_client.network.testing)
        return kept or side_of_subnet(neighbourhood)

    def _remember_side(self, key: str) -> None:
        if self._host.load_saved_value(key) != self._relay.side.value.encode():
            self._host.save_value(key, self._relay.side.value.encode())

    def _set_own_record(self, relay: Relay) -> None:
        relay = replace(
            relay, extensions=relay.extensions | {ONION_KEY_EXTENSION_TYPE: self.onion_keys.newest}
        )
        self._relay = relay
        self._name = relay.key + encode_any_address(relay.address)
        self._description = self._encode_for_authorities(relay)
        self._public_description = encode_relay_description(relay, self._family)
        outbound = as_outbound_only(relay)
        self._outbound_address = outbound.address
        self._outbound_name = relay.key + encode_any_address(outbound.address)
        self._outbound_description = self._encode_for_authorities(outbound)

    def _encode_for_authorities(self, relay: Relay) -> bytes:
        return encode_relay_description(with_particulars(relay, self._operator_contact), self._family)

    def _authorities(self) -> tuple[AuthorityInfo, ...]:
        return self._directory_client.network.authorities

    def _contact(self, member: AuthorityInfo) -> AuthorityContact:
        if member.key not in self._contacts:
            self._contacts[member.key] = AuthorityContact(
                ReachabilityCallFilter(reachability_call_secret(self._identity, member.key.link))
            )
        return self._contacts[member.key]

    def _all_contacts(self) -> list[AuthorityContact]:
        return [self._contact(member) for member in self._authorities()]

    def _admits_call(self, datagram: bytes, now: float) -> bool:
        address = self._relay.address
        return any(contact.calls.admit_call(datagram, address, now) for contact in self._contacts.values())

    def _listing(self, *, at_any_address: bool = False) -> Relay | None:
        listed = self._directory_client.current and self._directory_client.current.get_reachable_or_outbound(
            self._relay.id
        )
        if not listed or not (
            at_any_address or listed.address in (self._relay.address, self._outbound_address)
        ):
            return None
        # If a majority report the relay unreachable, it is treated as unlisted. Probes are what announce a
        # newer consensus, so an unreachable relay's own copy may be an hour old.
        unreachable = self._refusals({ListingRuling.UNREACHABLE})
        if not listed.outbound_only and len(unreachable) >= self._directory_client.network.majority_size:
            return None
        # A relay that has lost its saved state cannot accept circuits until the consensus lists its new onion
        # key.
        return listed if any(key.public == listed.onion_key for key in self.onion_keys) else None

    def _interval(self) -> float:
        return self._periods.probe * self._periods.slowdown_factor(
            len(self._directory_client.consensus.records)
        )

    def _is_probed_by(self, contact: AuthorityContact, now: float) -> bool:
        return now - contact.probed_at < FORGOTTEN_AFTER_PROBE_INTERVALS * self._interval()

    def _is_silent(self, contact: AuthorityContact, now: float) -> bool:
        since = self._silence_began_before(now)
        if contact.ruling and not self._listing():
            # A refused relay hears only the answers to its rare knocks, and one of those may be lost.
            since -= MAX_KNOCK_BACKOFF_PROBE_INTERVALS * self._interval()
        return max(contact.probed_at, contact.ruled_at) < since

    def _silence_began_before(self, now: float) -> float:
        return now - SILENT_AFTER_PROBE_INTERVALS * self._interval()

    def _on_timer(self, now: float) -> None:
        if self._withdrawn:
            return
        listed = self._listing()
        is_settled = listed and (self._ready or self._has_fallen_silent)
        self._timer.set(now + (self._periods.probe if is_settled else INITIAL_KNOCK_BACKOFF_S))
        self._follow_side_of_subnet(now)
        self._choose_role(listed, now)
        for member in self._authorities():
            self._knock(member, listed, now)
        self._report(listed, now)

    def _follow_side_of_subnet(self, now: float) -> None:
        """Switches a relay that picked its own side, and knows of no service on it, if that is refused.

        The subnet can cause one switch. If the key or the family is on the other side from the subnet, the
        relay can be only outbound-only, and the refusal of that application causes a second switch.
        """
        refusals = sum(each.outbound_ruling is ListingRuling.OTHER_SIDE for each in self._all_contacts())
        if not self._side_switches:
            refusals = max(refusals, len(self._refusals({ListingRuling.OTHER_SIDE})))
        if (
            self._may_switch_side
            and refusals >= self._directory_client.network.majority_size
            and self._host.load_saved_value(SAVED_SERVED_SIDE_KEY) is None
        ):
            self._side_switches += 1
            self._may_switch_side = self._side_switches < 2
            self._set_own_record(replace(self._relay, side=self._relay.side.opposite))
            self._remember_side(SAVED_SIDE_KEY)
            self.request_relisting(now)

    def _choose_role(self, listed: Relay | None, now: float) -> None:
        self._host.is_reachable = listed is not None and not listed.outbound_only
        if self._host.is_reachable:
            self._standing_links.stop(now)
        elif not self._standing_links.active and (listed or self._address_is_refused()):
            self._standing_links.start(now)
            for contact in self._all_contacts():
                contact.reset_knock_backoff(now)

    def _address_is_refused(self) -> bool:
        """Whether a majority refuse the relay's own address, for a reason other than misconfiguration."""
        reasons = {ListingRuling.UNREACHABLE, *WRONG_ADDRESS_RULINGS}
        has_served = self._host.load_saved_value(SAVED_SERVED_SIDE_KEY) == self._relay.side.value.encode()
        if has_served or self._side_switches:
            # The relay cannot change sides, or has been refused on both. Usually it has moved.
            reasons.add(ListingRuling.OTHER_SIDE)
        believed = sum(
            contact.knocks >= KNOCKS_BEFORE_TRUSTING_REFUSAL for contact in self._refusals(reasons)
        )
        return believed >= self._directory_client.network.majority_size

    def _refusals(self, reasons: set[ListingRuling]) -> list[AuthorityContact]:
        """Returns the authorities that refuse the relay's own address for one of `reasons`."""
        return [each for each in self._all_contacts() if each.ruling in reasons]

    def _knock(self, member: AuthorityInfo, listed: Relay | None, now: float) -> None:
        """Sends an authority a request to be listed, if one is due.

        The answer also tells an unlisted relay why it is refused.
        """
        contact = self._contact(member)
        vouched_for = listed is not None and self._is_probed_by(contact, now)
        if vouched_for and not self._standing_links.active:
            # The backoff is kept short. If probes stop because the relay's address changed, the answer to its
            # first request goes to the old address, and a second request is needed.
            contact.knock_backoff = self._interval() / 2
            # A relay that learned its address from the authorities rechecks it periodically. An attacker who
            # was briefly on the path may have made the relay register the address of the attacker's proxy.
            if (
                not self._was_told_address
                or now < contact.knock_at + ADDRESS_RECHECK_PROBE_INTERVALS * self._interval()
            ):
                return
        if now < contact.knock_at:
            return
        contact.knock_link = self._links.connect(member.address, member.key.link, now, low_retry=True)
        contact.knock_link.send_message(MessageType.KNOCK, self._name, now)
        if not vouched_for and self._standing_links.is_linked(member.address, member.key.link):
            contact.knock_link.send_message(MessageType.KNOCK, self._outbound_name, now)
        contact.knocks += 1
        wait_s, longest_s = contact.knock_backoff, MAX_KNOCK_BACKOFF_PROBE_INTERVALS * self._interval()
        if wait_s >= longest_s and contact.ruling is None and listed is None:
            # Relays that started together would go on knocking in the same second, and lose most answers.
            wait_s *= 1 - self._relay.key[contact.knocks % len(self._relay.key)] / 512
        contact.knock_at = now + wait_s
        contact.knock_backoff = min(2 * contact.knock_backoff, longest_s)

    def _report(self, listed: Relay | None, now: float) -> None:
        # The relay is ready only once it has fetched a current consensus. A consensus loaded from disk does
        # not show what a new client would see.
        watchers = sum(self._is_probed_by(contact, now) for contact in self._all_contacts())
        is_silent = self._heard_at < self._silence_began_before(now)
        self._has_fallen_silent = is_silent and (self._ready or self._has_fallen_silent)
        if self._ready and is_silent:  # The relay is knocking already, and should not do so any faster.
            self._ready, self._explain_at = False, now
        if (
            listed
            and self._directory_client.caught_up
            and (self._ready or watchers >= self._directory_client.network.majority_size)
        ):
            self._listed_since = min(self._listed_since, now)
            if now >= self._listed_since + CONSENSUS_PROPAGATION_DELAY_S:
                self._report_role(listed)
                if not self._ready:
                    self._ready, self._cause = True, None
                    self._remember_side(SAVED_SERVED_SIDE_KEY)
                    self._host.report("ready")
            return
        if self._ready:
            self._ready, self._explain_at = False, now + LISTING_REPORT_DELAY_S
            self._timer.set(now)
            for contact in self._contacts.values():
                contact.reset_knock_backoff(now)
        self._listed_since = math.inf
        if now >= self._explain_at and (cause := self._explain(now)) != self._cause:
            self._cause = cause
            self._host.report("waiting", stage="listing", cause=cause, retry_s=self._periods.consensus)

    def _report_role(self, listed: Relay) -> None:
        """Tells the operator when the relay becomes outbound-only, and when it becomes reachable again."""
        if listed.outbound_only == self._told_outbound_only:
            return
        self._told_outbound_only = listed.outbound_only
        if not listed.outbound_only:
            message = REACHABLE_MESSAGE
        elif any(contact.ruling is ListingRuling.OTHER_SIDE for contact in self._all_contacts()):
            message = OTHER_SIDE_MESSAGE
        else:
            message = OUTBOUND_ONLY_MESSAGE.format(port=self._relay.address[1])
        self._host.report("reach", outbound_only=listed.outbound_only, message=message)

    def _ruling_of(self, contact: AuthorityContact) -> ListingRuling | None:
        """Returns an authority's ruling on the application being pursued: outbound-only, or else ordinary."""
        if self._has_fallen_silent:
            return None
        return (self._standing_links.active and contact.outbound_ruling) or contact.ruling

    def _explain(self, now: float) -> str:
        if demand := self._directory_client.upgrade_advice.mandatory_upgrade_message:
            return demand
        answering = [contact for contact in self._all_contacts() if not self._is_silent(contact, now)]
        rulings = [ruling for contact in answering if (ruling := self._ruling_of(contact))]
        if not rulings:
            return NO_ANSWER_MESSAGE
        too_few = len(rulings) < self._directory_client.network.majority_size
        # The relay corrects its address by itself, but only once a majority answers.
        ignored = (ListingRuling.CHECKING, *(WRONG_ADDRESS_RULINGS if too_few else ()))
        if refusals := [ruling for ruling in rulings if ruling not in ignored]:
            return str(mode(refusals).value)
        if too_few:
            return "too few directories answer to sign a new list"
        longest = self._periods.probation + self._periods.consensus + 2 * self._periods.step
        checking = CHECKING_OUTBOUND_MESSAGE if self._standing_links.active else ListingRuling.CHECKING.value
        return f"{checking}, which takes up to {math.ceil(longest / 60)} min"

    def _authority_status_text(self, contact: AuthorityContact, now: float) -> str:
        ruling = None if self._is_silent(contact, now) else self._ruling_of(contact)
        if ruling and ruling is not ListingRuling.CHECKING and not self._listing():
            return ruling.name.lower().replace("_", " ")
        return "reaches us" if self._is_probed_by(contact, now) else "answers" if ruling else "no answer"

    def _on_ruling(self, link: Link, reader: Reader, now: float) -> None:
        contact = next((contact for contact in self._contacts.values() if contact.knock_link is link), None)
        if contact is None:
            return
        self._heard_at = contact.ruled_at = now
        ruling = LISTING_RULINGS_BY_CODE[min(reader.uint(1), len(LISTING_RULINGS_BY_CODE) - 1)]
        subject = read_any_address(reader)
        contact.sees_us_at = read_any_address(reader)[0]
        # A refused relay is not probed, but may still be the guard from which a user fetches its lists.
        if reader.remaining and contact.knock_backoff > self._periods.probe:
            self._note_serial(reader.uint(8), contact, link.address, now)
        if subject == self._outbound_address:
            contact.outbound_ruling = ruling
        elif subject == self._relay.address:
            contact.ruling = ruling
            self._adopt_observed_address(now)

    def _adopt_observed_address(self, now: float) -> None:
        """Adopts the IP address from which a majority of the authorities see this relay.

        The configured port is kept, because NAT may have rewritten the source port that they see.
        """
        seen = Counter(
            contact.sees_us_at for contact in self._all_contacts() if contact.ruling in WRONG_ADDRESS_RULINGS
        )
        for host, count in seen.items():
            if (
                host
                and host != self._relay.address[0]
                and count >= self._directory_client.network.majority_size
            ):
                self._was_told_address = True
                message = f"The directories see this relay at {host}, so it now gives that address."
                self._host.report("moved", address=host, message=message)
                self.change_address((host, self._relay.address[1]), now)

    def _on_probe(self, link: Link, reader: Reader, now: float) -> None:
        member, contact = self._authenticate(link, reader, now)
        serial = reader.uint(8)
        self._describe(link, now, reader.take(min(NONCE_SIZE, reader.remaining)), is_stranger=not member)
        if member and contact:
            contact.probe_link, contact.probed_at = link, now
            self._heard_at = now
            if contact.ruling is ListingRuling.UNREACHABLE and not link.outgoing:
                contact.ruling = ListingRuling.CHECKING
            # The side is saved, because the authority will not let the relay change sides from now on.
            self._remember_side(SAVED_SIDE_KEY)
            self._note_serial(serial, contact, member.address, now)

    def _note_serial(self, serial: int, contact: AuthorityContact, address: Address, now: float) -> None:
        """Fetches a consensus that an authority has named, but so rarely that it cannot shut others out."""
        is_news = serial not in (0, self._directory_client.consensus.serial)
        if is_news and now > contact.hinted_at + self._periods.probe / 2:
            contact.hinted_at = now
            self._directory_client.rounds.refresh_soon(now, address)

    def _describe(self, link: Link, now: float, nonce: bytes = b"", *, is_stranger: bool = False) -> None:
        """Answers a probe with the relay's description.

        A probe on a link that the relay opened concerns its application as outbound-only.
        """
        client = self._directory_client
        is_unfit = client.upgrade_advice.mandatory_upgrade_message or client.unsaved_lists.is_stuck(now)
        leaving = self._withdrawn or is_unfit
        if link.outgoing:
            is_applying = link.standing and not (leaving or is_stranger)
            answer = self._outbound_name + (self._outbound_description + nonce if is_applying else b"")
        else:
            description = self._public_description if is_stranger else self._description
            answer = self._name + (b"" if leaving else description)
        link.send_message(MessageType.DESCRIPTION, answer, now)

    def _on_gauge(self, link: Link, reader: Reader, now: float) -> None:
        _, contact = self._authenticate(link, reader, now)
        circuit_id, cells = reader.uint(3), reader.uint(3)
        if contact is None:
            raise Malformed("request for a packet train is not signed by an authority")
        recent = [(id, then) for id, then in contact.trains if now - then < self._periods.remeasure]
        if len(recent) < MAX_PACKET_TRAINS_PER_AUTHORITY and all(id != circuit_id for id, _ in recent):
            contact.trains = [*recent, (circuit_id, now)]
            send_packet_train(
                link, circuit_id, max(1, min(cells, packet_train_cell_count(self._relay.capacity))), now
            )

    def _authenticate(
        self, link: Link, reader: Reader, now: float
    ) -> tuple[AuthorityInfo, AuthorityContact] | tuple[None, None]:
        """Verifies the credential in a message, and returns the authority that signed it, if any.

        The caller answers a probe either way, because it may come from a new authority that the relay does
        not know yet.
        """
        seat, signature, members = reader.uint(1), reader.take(SIGNATURE_SIZE), self._authorities()
        # A credential counts under any seat, because a handover that we have not fetched moves seats.
        for member in members:
            if signature == self._contact(member).credential:
                return member, self._contact(member)
        statement = authority_credential_to_sign(self._relay.key)
        for _, member in sorted(enumerate(members), key=lambda entry: abs(entry[0] - seat)):
            contact = self._contact(member)
            if self._verifier.is_genuine(member.key, statement, signature, link.address, now):
                contact.credential = signature
                return member, contact
        return None, None
