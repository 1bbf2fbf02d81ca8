"""Lets a publisher prove to a mirror that it is the publisher who serves a collection, and no stranger."""

import contextlib
from collections.abc import Iterator
from functools import partial

from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.seeds import SeedingContext
from lanternfish.host import no_op_callback
from lanternfish.library import keys
from lanternfish.library.records import PublishedEdition, hashed_record_key
from lanternfish.swarm.upload import Seeding


@contextlib.contextmanager
def vouching_for_seeds(client: SeedingContext, edition: PublishedEdition) -> Iterator[None]:
    """Answers mirrors until the context exits. If the key cannot be read, they just keep their copies."""

    def load() -> CatalogueSigner:
        keys.require_key_of_edition(client.library.home, edition.link)
        return keys.load_or_create_signer(client.library.home)

    def loaded(signer: CatalogueSigner, now: float) -> None:
        if is_open:
            client.user_node.vouch_with(partial(_voucher_for, client, signer))

    is_open = True
    client.host.run("library", load, loaded, no_op_callback)
    try:
        yield
    finally:
        is_open = False
        client.user_node.vouch_with(None)


def _voucher_for(client: SeedingContext, signer: CatalogueSigner, seeding: Seeding) -> bytes:
    """Signs only for what the catalogue has listed. The home's other seeding must stay unrelated to it."""
    link = str(uri := seeding.manifest.uri)
    for root in client.seeds.roots_of(link):
        seed, path = client.seeds.get(root, link), client.choices.paths.get(hashed_record_key(root))
        is_listed = path and any(one.listed and one.link == link for one in path.links)
        if is_listed and seed and seed.seeding is seeding and client.choices.overlaps_edition(root):
            return signer.vouch_for_seeder(uri, seeding.key)
    return b""
