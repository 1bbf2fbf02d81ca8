"""The roll call, which asks a seeder whether it offers the whole of a collection now.

    roll call = label (8) | filler | ticket (16)
    answer    = ticket (16) | proof (16)

A roll call travels as an introduction, but the answer comes back through the introduction point, so the
seeder builds no circuit and announces nothing. The ticket is random. The filler and the proof are derived
from it and from the share URI, so an introduction point that lacks the URI can forge neither.
"""

from lanternfish.crypto import derive_key
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.introduction import COLLECTION_LABEL_SIZE, MIN_INTRODUCTION_BYTES

TICKET_SIZE = 16
ANSWER_SIZE = 2 * TICKET_SIZE
_FILLER_SIZE = MIN_INTRODUCTION_BYTES - COLLECTION_LABEL_SIZE - TICKET_SIZE


def make_roll_call(uri: ShareUri, label: bytes, ticket: bytes) -> bytes:
    return label + derive_key(uri.info_hash, b"lanternfish roll call" + label + ticket, _FILLER_SIZE) + ticket


def is_roll_call(uri: ShareUri, introduction: bytes) -> bool:
    label, ticket = introduction[:COLLECTION_LABEL_SIZE], introduction[-TICKET_SIZE:]
    return len(introduction) == MIN_INTRODUCTION_BYTES and introduction == make_roll_call(uri, label, ticket)


def answer_to(uri: ShareUri, roll_call: bytes) -> bytes:
    proof = derive_key(uri.info_hash, b"lanternfish present" + roll_call, ANSWER_SIZE - TICKET_SIZE)
    return roll_call[-TICKET_SIZE:] + proof
