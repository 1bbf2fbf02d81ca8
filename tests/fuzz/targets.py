"""The targets by name, and the corpus that each keeps: one input a line, in base 64."""

import base64
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tests.fuzz import decoders, neighbours, peers, services, streams
from tests.fuzz.script import Script

CORPUS = Path(__file__).with_name("corpus")

TARGETS: dict[str, Callable[[Script], None]] = {
    "archive-formats": decoders.archive_formats,
    "directory-formats": decoders.directory_formats,
    "link-formats": decoders.link_formats,
    "manifest": decoders.manifest,
    "onion-formats": decoders.onion_formats,
    "packings": decoders.packings,
    "rendezvous-formats": decoders.rendezvous_formats,
    "replay-window": decoders.replay_window,
    "swarm-formats": decoders.swarm_formats,
    "texts": decoders.texts,
    "transport-formats": decoders.transport_formats,
    "circuit": neighbours.circuit,
    "directory": neighbours.authority,
    "downloader": peers.downloader,
    "link": neighbours.link,
    "packed-downloader": partial(peers.downloader, with_packing=True),
    "packing-seeder": partial(peers.seeder, with_packing=True),
    "relay": neighbours.relay,
    "ring": services.ring,
    "seeder": peers.seeder,
    "stream": streams.stream,
    "transport": peers.transport,
}


def corpus(target: str) -> list[bytes]:
    path = CORPUS / f"{target}.txt"
    return list(map(base64.b64decode, path.read_text().split())) if path.exists() else []


def save_corpus(target: str, inputs: list[bytes]) -> None:
    lines = sorted({base64.b64encode(data).decode() for data in inputs if data})
    (CORPUS / f"{target}.txt").write_text("\n".join(lines) + "\n")
