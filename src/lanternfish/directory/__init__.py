"""The directory protocol: how authorities agree on the list of relays, and how users pick paths from it.

client      everybody keeps the consensus fresh, and users choose guards and paths from it
relay       a relay also gets itself listed, and caches the consensus for its neighbours
authority   an authority also tests relays, and votes

The modules at this level define the formats that those three roles share.
"""

from lanternfish.directory.addresses import format_address, parse_address
from lanternfish.directory.keys import AuthoritySecret, public_key_text
from lanternfish.directory.network import AuthorityInfo, Network, is_same_network
from lanternfish.directory.relays import RELAY_ID_SIZE, Relay, RelayList, Side, relay_id

__all__ = [
    "RELAY_ID_SIZE",
    "AuthorityInfo",
    "AuthoritySecret",
    "Network",
    "Relay",
    "RelayList",
    "Side",
    "format_address",
    "is_same_network",
    "parse_address",
    "public_key_text",
    "relay_id",
]
