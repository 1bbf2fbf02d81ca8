"""The messages with which a relay registers with a directory authority."""

import hashlib
from dataclasses import replace
from enum import Enum

from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, PrivateKey, SigningKey, verify_signature
from lanternfish.directory.addresses import is_ipv6, pack_address, read_address
from lanternfish.directory.records import (
    FAMILY_ID_SIZE,
    MAX_CLAIMS_SIZE,
    decode_relay,
    encode_relay,
    self_declared_fields,
)
from lanternfish.directory.relays import OUTBOUND_ONLY_ADDRESSES, RELEASE_EXTENSION_TYPE, Relay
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
    # This member must stay last, because it stands for every code that a later version may add.
    UNKNOWN = "the directories refuse this relay for a reason that only a newer Lanternfish knows: upgrade it"


LISTING_RULINGS_BY_CODE = list(ListingRuling)

# The size of the nonce that an authority puts in its probes of an outbound-only relay, and that the relay
# echoes.
NONCE_SIZE = 8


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


def encode_relay_description(relay: Relay, family_phrase: str | None) -> bytes:
    """Encodes a relay's description of itself for the authorities.

    The family passphrase is turned into a signing key, so that a relay cannot join a family without knowing
    the passphrase.
    """
    if not family_phrase:
        return length_prefixed(encode_relay(relay))
    # Family identifiers are public, so a slow hash is used to make guessing the passphrase expensive.
    secret = hashlib.scrypt(family_phrase.encode(), salt=b"lanternfish family", n=2**14, r=8, p=1, dklen=32)
    signer = SigningKey(secret)
    record = encode_relay(replace(relay, family=relay_family_id(signer.public)))
    return length_prefixed(record) + signer.public + signer.sign(_family_membership_statement(relay))


def with_own_release(relay: Relay) -> Relay:
    return replace(relay, extensions=relay.extensions | {RELEASE_EXTENSION_TYPE: CURRENT_RELEASE.encode()})


def split_off_release(relay: Relay) -> tuple[Relay, ReleaseVersion | None]:
    """Returns a described relay as it is to be listed, and the release that it says it runs."""
    rest = dict(relay.extensions.items())
    if (stated := rest.pop(RELEASE_EXTENSION_TYPE, None)) is None:
        return relay, None
    return replace(relay, extensions=Extensions(rest)), ReleaseVersion.read(Reader(stated))


def read_relay_description(reader: Reader) -> Relay:
    relay = self_declared_fields(decode_relay(reader.read_length_prefixed()))
    if relay.extensions.size > MAX_CLAIMS_SIZE:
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
