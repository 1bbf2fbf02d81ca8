"""The messages with which a relay registers with a directory authority."""

import hashlib
from dataclasses import replace
from enum import Enum
from functools import lru_cache
from typing import NamedTuple

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, PrivateKey, SigningKey, verify_signature
from lanternfish.directory.addresses import is_ipv6, pack_address, read_address
from lanternfish.directory.records import (
    FAMILY_ID_SIZE,
    MAX_CLAIMS_SIZE,
    decode_relay,
    encode_relay,
    self_declared_fields,
)
from lanternfish.directory.relays import (
    CONTACT_EXTENSION_TYPE,
    OUTBOUND_ONLY_ADDRESSES,
    RELEASE_EXTENSION_TYPE,
    Relay,
)
from lanternfish.directory.versions import CURRENT_RELEASE, ReleaseVersion
from lanternfish.wire import Address, Extensions, Malformed, Reader
from lanternfish.wire.reader import length_prefixed


class ListingRuling(Enum):
    """An authority's answer to a relay's request to be listed.

    The wire encoding is the member's position in this enum, and the value is the text shown to the relay's
    operator.
    """

    CHECKING = "the directories are checking this relay"
    UNREACHABLE = "the directories cannot reach this relay: let its UDP port through the firewall and router"
    WRONG_ADDRESS = (
        "the directories see this relay at another address than it announces: if this lasts, set --announce"
    )
    PRIVATE = "this relay's address is not a public one: if this lasts, give the public one with --announce"
    OTHER_SIDE = (
        "this relay, its subnet or its family is on the other side, which cannot change: check --side"
    )
    CROWDED = "this address has too many relays, or has started too many today: stop one, or wait a day"
    FULL = "the directories have no room for another relay at present; this relay will keep applying"
    BANNED = "most of the network's founders have banned this relay or its subnet: ask them why"
    # This member must stay last, because it stands for every code that a later version may add.
    UNKNOWN = "the directories refuse this relay for a reason that only a newer Lanternfish knows: upgrade it"


LISTING_RULINGS_BY_CODE = list(ListingRuling)

# The size of the nonce that an authority puts in its probes of an outbound-only relay, and that the relay
# echoes.
NONCE_SIZE = 8
MAX_CONTACT_BYTES = 64  # A relay refuses to start with a longer contact, and an authority ignores one.


class Particulars(NamedTuple):
    """What a relay tells only the authorities."""

    release: ReleaseVersion | None = None
    contact: str | None = None


def encode_any_address(address: Address) -> bytes:
    return bytes([is_ipv6(address)]) + pack_address(address)


def read_any_address(reader: Reader) -> Address:
    return read_address(reader, bool(reader.uint(1)))


def authority_credential_to_sign(relay_key: bytes) -> bytes:
    """Returns the bytes that an authority signs to identify itself to a relay.

    A signature is needed because a link does not authenticate its initiator.
    """
    return b"lanternfish probe" + relay_key


def relay_family_id(public: bytes) -> bytes:
    return hashlib.sha256(b"lanternfish family" + public).digest()[:FAMILY_ID_SIZE]


def _family_membership_statement(relay: Relay) -> bytes:
    return b"lanternfish member" + relay.key


def as_outbound_only(relay: Relay) -> Relay:
    """Returns the record that a relay is listed with while it cannot accept incoming links."""
    return replace(relay, address=OUTBOUND_ONLY_ADDRESSES[relay.side], address6=None)


@lru_cache(maxsize=1)
def _family_signer(phrase: str) -> SigningKey:
    # Family identifiers are public, so a slow hash is used to make guessing the passphrase expensive.
    return SigningKey(
        hashlib.scrypt(phrase.encode(), salt=b"lanternfish family", n=2**14, r=8, p=1, dklen=32)
    )


def encode_relay_description(relay: Relay, family_phrase: str | None) -> bytes:
    """Encodes a relay's description of itself for the authorities.

    The family passphrase is turned into a signing key, so that a relay cannot join a family without knowing
    the passphrase.
    """
    if not family_phrase:
        return length_prefixed(encode_relay(relay))
    signer = _family_signer(family_phrase)
    record = encode_relay(replace(relay, family=relay_family_id(signer.public)))
    return length_prefixed(record) + signer.public + signer.sign(_family_membership_statement(relay))


def is_valid_contact(text: str) -> bool:
    """A founder's terminal shows this, so it may hold nothing that could command one."""
    return text.isprintable() and len(text.encode()) <= MAX_CONTACT_BYTES


def with_particulars(relay: Relay, contact: str | None) -> Relay:
    extensions = relay.extensions | {RELEASE_EXTENSION_TYPE: CURRENT_RELEASE.encode()}
    return replace(
        relay, extensions=extensions | ({CONTACT_EXTENSION_TYPE: contact.encode()} if contact else {})
    )


def split_off_particulars(relay: Relay) -> tuple[Relay, Particulars]:
    """Returns a described relay as it is to be listed, and what it tells only the authorities."""
    rest = dict(relay.extensions.items())
    release = rest.pop(RELEASE_EXTENSION_TYPE, None)
    contact = rest.pop(CONTACT_EXTENSION_TYPE, b"").decode(errors="surrogateescape")
    return replace(relay, extensions=Extensions(rest)), Particulars(
        None if release is None else ReleaseVersion.read(Reader(release)),
        contact if contact and is_valid_contact(contact) else None,
    )


def read_relay_description(reader: Reader) -> Relay:
    relay = self_declared_fields(decode_relay(reader.read_length_prefixed()))
    if split_off_particulars(relay)[0].extensions.size > MAX_CLAIMS_SIZE:
        raise Malformed("relay's self-declared extensions exceed the size limit")
    if relay.outbound_only and relay != as_outbound_only(relay):
        raise Malformed("outbound-only relay's record has an invalid address or protocol range")
    # Probes do not use the onion key, so it is validated here by a key exchange with an arbitrary secret. No
    # circuit could be built through a relay with an invalid onion key.
    PrivateKey(bytes(KEY_SIZE)).exchange(relay.onion_key)
    if relay.family:
        public, signature = reader.take(KEY_SIZE), reader.take(SIGNATURE_SIZE)
        if relay_family_id(public) != relay.family or not verify_signature(
            public, _family_membership_statement(relay), signature
        ):
            raise Malformed("relay's proof of family membership is invalid")
    return relay
