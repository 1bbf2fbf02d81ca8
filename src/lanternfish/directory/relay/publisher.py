"""A relay's dealings with the authorities: it knocks, answers their probes, and says when it is listed."""

import math
from dataclasses import dataclass, field, replace
from statistics import mode
from typing import Any

from lanternfish.crypto import SIGNATURE_SIZE, PrivateKey
from lanternfish.directory.calls import call_secret, is_call
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.enrolment import RULINGS, Ruling, credential, describe, encode_any_address
from lanternfish.directory.forgeries import Forgeries
from lanternfish.directory.keys import AuthorityKey
from lanternfish.directory.messages import Heading, listen
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.records import MAX_CAPACITY
from lanternfish.directory.relay.onion_keys import OnionKeys
from lanternfish.directory.relays import ONION_KEY, Relay, Side
from lanternfish.directory.trains import ATTEMPTS, send_train, train_length
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Malformed, Reader

NEGLECTED_AFTER = 3  # probe intervals without a probe: the authority has probably forgotten us
FIRST_KNOCK_PAUSE = 1.0  # doubles with each knock, up to MAX_KNOCK_PAUSE probe intervals
MAX_KNOCK_PAUSE = 5
SETTLING = 3.0  # once listed, time for the other authorities and relays to get the same list
LISTING_REPORT_DELAY = 15.0  # before telling the operator what we are waiting for
MAX_TRAINS = 3 * ATTEMPTS  # for one authority in a `remeasure` period, so that a hostile one costs us little
NO_ANSWER = (
    "no directory answers: check the network file, and that UDP packets of 1,280 bytes can leave this machine"
    " (`lanternfish doctor` tests both)"
)


@dataclass(slots=True)
class Contact:
    """The relay's state with one authority."""

    call_secret: bytes
    knock_link: Link | None = None
    probe_link: Link | None = None
    credential: bytes = b""  # its signature, once checked
    ruling: Ruling | None = None
    probed_at: float = -math.inf
    hinted_at: float = -math.inf
    knock_at: float = -math.inf
    knock_pause: float = FIRST_KNOCK_PAUSE
    trains: list[tuple[int, float]] = field(default_factory=list)  # circuit id and time


class RelayPublisher:
    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        identity: PrivateKey,
        address: Address,
        side: Side,
        upload: float,
        family: str | None,
        now: float,
        address6: Address | None = None,
    ) -> None:
        self._host, self._links, self._directory_client = host, links, directory_client
        self._periods = directory_client.periods
        capacity = max(1, min(round(upload), MAX_CAPACITY))
        self._identity = identity
        self._family = family
        self.onion_keys = OnionKeys(host, directory_client, identity)
        self.onion_keys.on_change = lambda: self._present(self._relay)
        self._present(Relay(identity.public, address, side, capacity, address6=address6))
        self._contacts: dict[AuthorityKey, Contact] = {}
        self._forgeries = Forgeries()
        self._withdrawn = self._ready = False
        self._listed_since = math.inf
        self._explain_at = now + LISTING_REPORT_DELAY
        self._cause: str | None = None
        self._timer = host.timer(self._tend, now)
        directory_client.listeners.append(self._timer.set)
        links.expect_calls(self._is_call)
        listen(host, links, Heading.PROBE, self._on_probe)
        listen(host, links, Heading.GAUGE, self._on_gauge)
        listen(host, links, Heading.RULING, self._on_ruling)

    def withdraw(self, now: float) -> None:
        """Asks to be left out of the next list."""
        self._withdrawn, self._ready = True, False
        for contact in self._contacts.values():
            if contact.probe_link:
                contact.probe_link.send_message(Heading.DESCRIPTION, self._name, now)

    def resume(self, now: float) -> None:
        self._withdrawn, self._listed_since, self._explain_at = False, math.inf, now + LISTING_REPORT_DELAY
        self._contacts.clear()
        self._timer.set(now)

    def move(self, address: Address, now: float) -> None:
        """Takes a new address, as when the provider has changed it."""
        if address != self._relay.address:
            self._present(replace(self._relay, address=address))
            if not self._withdrawn:
                self.resume(now)

    def status(self, now: float) -> dict[str, Any]:
        listed = self._listing()
        return {
            "listed": listed is not None,
            "side": self._relay.side.value,
            "rated_capacity": listed.capacity if listed else None,
            "directories": [self._standing(self._contact(member), now) for member in self._members()],
            "waiting": None if self._ready or self._withdrawn else self._explain(now),
        }

    def _present(self, relay: Relay) -> None:
        relay = replace(relay, extensions=relay.extensions | {ONION_KEY: self.onion_keys.newest})
        self._relay = relay
        self._name = relay.key + encode_any_address(relay.address)
        self._description = describe(relay, self._family)

    def _members(self) -> tuple[AuthorityInfo, ...]:
        return self._directory_client.network.authorities

    def _contact(self, member: AuthorityInfo) -> Contact:
        if member.key not in self._contacts:
            self._contacts[member.key] = Contact(call_secret(self._identity, member.key.link))
        return self._contacts[member.key]

    def _is_call(self, datagram: bytes) -> bool:
        return any(is_call(contact.call_secret, datagram) for contact in self._contacts.values())

    def _listing(self) -> Relay | None:
        listed = self._directory_client.current and self._directory_client.current.get(self._relay.id)
        if not listed or listed.address != self._relay.address:
            return None
        # After losing its saved state, a relay is of no use until the list has its new onion key.
        return listed if any(key.public == listed.onion_key for key in self.onion_keys) else None

    def _interval(self) -> float:
        relays = len(self._directory_client.current.relays) if self._directory_client.current else 0
        return self._periods.probe * self._periods.stretch(relays)

    def _watched(self, contact: Contact, now: float) -> bool:
        return now - contact.probed_at < NEGLECTED_AFTER * self._interval()

    def _tend(self, now: float) -> None:
        if self._withdrawn:
            return
        listed = self._listing() is not None
        self._timer.set(now + (self._periods.probe if listed and self._ready else FIRST_KNOCK_PAUSE))
        for member in self._members():
            contact = self._contact(member)
            # While we are not listed, a knock is also how we hear why.
            if now >= contact.knock_at and not (listed and self._watched(contact, now)):
                contact.knock_link = self._links.connect(member.address, member.key.link, now, gently=True)
                contact.knock_link.send_message(Heading.KNOCK, self._name, now)
                contact.knock_at = now + contact.knock_pause
                contact.knock_pause = min(2 * contact.knock_pause, MAX_KNOCK_PAUSE * self._interval())
        self._report(listed, now)

    def _report(self, listed: bool, now: float) -> None:
        # A list from disk says nothing about what a new client would get.
        watchers = sum(self._watched(self._contact(member), now) for member in self._members())
        if (
            listed
            and self._directory_client.caught_up
            and (self._ready or watchers >= self._directory_client.network.majority)
        ):
            self._listed_since = min(self._listed_since, now)
            if not self._ready and now >= self._listed_since + SETTLING:
                self._ready, self._cause = True, None
                self._host.report("ready")
            return
        if self._ready:
            self._ready, self._explain_at = False, now + LISTING_REPORT_DELAY
            for contact in self._contacts.values():
                contact.knock_at, contact.knock_pause = now, FIRST_KNOCK_PAUSE
        self._listed_since = math.inf
        if now >= self._explain_at and (cause := self._explain(now)) != self._cause:
            self._cause = cause
            self._host.report("waiting", stage="listing", cause=cause, retry_s=self._periods.consensus)

    def _explain(self, now: float) -> str:
        if demand := self._directory_client.advice.demand:
            return demand
        rulings = [ruling for member in self._members() if (ruling := self._contact(member).ruling)]
        if not rulings:
            return NO_ANSWER
        if refusals := [ruling for ruling in rulings if ruling is not Ruling.CHECKING]:
            return str(mode(refusals).value)
        if len(rulings) < self._directory_client.network.majority:
            return "too few directories answer to sign a new list"
        longest = self._periods.probation + self._periods.consensus + 2 * self._periods.step
        return f"{Ruling.CHECKING.value}, which takes up to {math.ceil(longest / 60)} min"

    def _standing(self, contact: Contact, now: float) -> str:
        if contact.ruling and contact.ruling is not Ruling.CHECKING and not self._listing():
            return contact.ruling.name.lower().replace("_", " ")
        return "reaches us" if self._watched(contact, now) else "answers" if contact.ruling else "no answer"

    def _on_ruling(self, link: Link, reader: Reader, now: float) -> None:
        ruling = RULINGS[min(reader.uint(1), len(RULINGS) - 1)]
        for contact in self._contacts.values():
            if contact.knock_link is link:
                contact.ruling = ruling

    def _on_probe(self, link: Link, reader: Reader, now: float) -> None:
        member, contact = self._authenticate(link, reader, now)
        serial = reader.uint(8)
        leaving = self._withdrawn or self._directory_client.advice.demand
        link.send_message(Heading.DESCRIPTION, self._name + (b"" if leaving else self._description), now)
        if member and contact:
            contact.probe_link, contact.probed_at = link, now
            # This is rate-limited, or one authority could keep us asking it and never the others.
            if (
                serial > self._directory_client.consensus.serial
                and now > contact.hinted_at + self._periods.probe / 2
            ):
                contact.hinted_at = now
                self._directory_client.hurry(now, member.address)

    def _on_gauge(self, link: Link, reader: Reader, now: float) -> None:
        _, contact = self._authenticate(link, reader, now)
        circuit_id, cells = reader.uint(3), reader.uint(3)
        if contact is None:
            raise Malformed("not from a directory")
        recent = [(id, then) for id, then in contact.trains if now - then < self._periods.remeasure]
        if len(recent) < MAX_TRAINS and all(id != circuit_id for id, _ in recent):
            contact.trains = [*recent, (circuit_id, now)]
            send_train(link, circuit_id, max(1, min(cells, train_length(self._relay.capacity))), now)

    def _authenticate(
        self, link: Link, reader: Reader, now: float
    ) -> tuple[AuthorityInfo, Contact] | tuple[None, None]:
        """Returns the authority whose badge this is, if any.

        A probe is answered in any case, since it may come from an authority that we have yet to hear of.
        """
        seat, signature, members = reader.uint(1), reader.take(SIGNATURE_SIZE), self._members()
        if seat >= len(members):
            return None, None
        member, contact = members[seat], self._contact(members[seat])
        if signature != contact.credential and not self._forgeries.is_genuine(
            member.key, credential(self._relay.key), signature, link.address, now
        ):
            return None, None
        contact.credential = signature
        return member, contact
