"""Tests parsing invitations, which are untrusted and may be mangled by e-mail and chat programs."""

import textwrap

import pytest

from lab.rigs.directory import NETWORK
from lanternfish.archive.invitation import (
    INVITATION_PREFIX,
    MAX_CATALOGUES_PER_INVITATION,
    MAX_INVITATION_NAME_BYTES,
    Invitation,
)
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.directory import Network, public_key_text
from lanternfish.manifest.share_uri import MAX_LINK_TEXT_CHARACTERS, format_uri
from lanternfish.wire.reader import length_prefixed

HARBOUR = CatalogueUri.from_secret_key(bytes(range(32)))
INVITATION = Invitation.create("Driftwood Federation", NETWORK, {HARBOUR: "Harbour Street"})


def forged(name=b"x", network=NETWORK, catalogues=b"\0"):
    return format_uri(
        INVITATION_PREFIX,
        length_prefixed(length_prefixed(name) + length_prefixed(network.encode()) + catalogues),
    )


def test_the_link_is_found_in_a_file_and_in_a_quoted_message():
    quoted = textwrap.indent(textwrap.fill(str(INVITATION), 60), "> ")
    for text in str(INVITATION), INVITATION.to_file_text(), f"Dear reader,\r\n{quoted}\nbest wishes".upper():
        assert Invitation.parse(text) == INVITATION
    assert (INVITATION.name, INVITATION.network) == ("Driftwood Federation", NETWORK)
    assert INVITATION.catalogues == {HARBOUR: "Harbour Street"}


def test_every_cut_and_every_mistyped_letter_is_refused():
    link = str(INVITATION)
    for at in range(len(link)):
        for spoiled in link[:at], link[:at] + ("a" if link[at] != "a" else "b") + link[at + 1 :]:
            with pytest.raises(ValueError, match=r"mistyped|not an invitation"):
                Invitation.parse(spoiled)


def test_the_fingerprint_covers_the_name_the_network_and_the_catalogues():
    other = Network.create([f"{public_key_text(bytes(32))}@8.8.8.8:7400"])
    variants = [
        INVITATION,
        Invitation.create("Driftwood Federation.", NETWORK, INVITATION.catalogues),
        Invitation.create(INVITATION.name, other, INVITATION.catalogues),
        Invitation.create(
            INVITATION.name, NETWORK, {CatalogueUri.from_secret_key(bytes(32)): "Harbour Street"}
        ),
        Invitation.create(INVITATION.name, NETWORK, {HARBOUR: "Harbour"}),
    ]
    assert len({one.fingerprint for one in variants}) == len(variants)


def test_what_a_stranger_can_put_in_one_is_bounded():
    private = Network(
        Network.create([f"{public_key_text(bytes(32))}@192.168.1.1:53"], testing=True).authorities
    )
    for text, complaint in [
        (forged(name=b"x" * (MAX_INVITATION_NAME_BYTES + 1)), "too long"),
        (forged(catalogues=bytes([MAX_CATALOGUES_PER_INVITATION + 1]) + bytes(34) * 17), "too many"),
        (forged(catalogues=bytes(5000)), "too long"),
        (forged(network=private), "not a public address"),
        (" " * MAX_LINK_TEXT_CHARACTERS + str(INVITATION), "too long"),
    ]:
        with pytest.raises(ValueError, match=complaint):
            Invitation.parse(text)
    assert Invitation.parse(forged(name="a\x1b[2J\u202e\n   b".encode())).name == "a\ufffd[2J\ufffd\ufffd b"


def test_the_largest_that_can_be_made_can_be_read_and_a_later_release_may_add_to_one():
    members = [
        f"{public_key_text(bytes([n]) * 32)}@8.8.8.{n}:7400,[2001:4860::{n}]:7400" for n in range(1, 10)
    ]
    titles = {
        CatalogueUri.from_secret_key(bytes([n]) * 32): "é" * 200 for n in range(MAX_CATALOGUES_PER_INVITATION)
    }
    largest = Invitation.create("x" * MAX_INVITATION_NAME_BYTES, Network.create(members), titles)
    assert Invitation.parse(largest.to_file_text()) == largest
    assert str(Invitation.parse(later := forged(catalogues=b"\0later"))) == later
