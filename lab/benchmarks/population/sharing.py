"""Lets the nodes of one process share the work and memory of holding the same relay list.

Every node still fetches every byte. Only pure functions are cached: checking a document, encoding one, and
indexing and weighing a list. Without this, 3,000 relays would hold nine million `Relay` objects.
"""

from collections.abc import Callable
from functools import lru_cache

from lanternfish.directory.client import client, path_selection
from lanternfish.directory.client.weights import PathWeights
from lanternfish.directory.consensus import Consensus
from lanternfish.host import evict_oldest_entries

KEPT = 512


def _cached(function: Callable, key: Callable) -> Callable:
    results = {}

    def wrapper(*arguments):
        name = key(*arguments)
        if name not in results:
            # The arguments are stored too, so that Python cannot reuse their `id` values for other objects.
            results[name] = function(*arguments), arguments
            evict_oldest_entries(results, KEPT)
        return results[name][0]

    return wrapper


def share_lists() -> None:
    Consensus.parse_and_verify_next = _cached(
        Consensus.parse_and_verify_next, lambda held, *arguments: (held.header.digest, *arguments)
    )
    Consensus.encode_document = _cached(
        Consensus.encode_document, lambda held, since=0, base=None: (id(held), since, id(base))
    )
    client.decode_relay_records = _cached(client.decode_relay_records, lambda records, known: id(records))
    client.RelayList = _cached(client.RelayList, lambda serial, *_: serial)
    path_selection._weigh = lru_cache(KEPT)(PathWeights)
