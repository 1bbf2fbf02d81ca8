"""Who the relays are: how directories agree on one list, how it travels, and how paths are drawn from it."""

from lanternfish.directory.addresses import parse_address, show_address
from lanternfish.directory.keys import public_word
from lanternfish.directory.network import Directory, Network
from lanternfish.directory.relays import ID_SIZE, Relay, RelayList, Side, relay_id

__all__ = [
    "ID_SIZE",
    "Directory",
    "Network",
    "Relay",
    "RelayList",
    "Side",
    "parse_address",
    "public_word",
    "relay_id",
    "show_address",
]
