"""What a seeder's owner says about how one collection is to be announced."""

from typing import NamedTuple

from lanternfish.manifest import ShareUri


class Listing(NamedTuple):
    """What kind of offer it is, and its place in a large catalogue that the seeder publishes or mirrors."""

    catalogue: ShareUri | None = None  # The topic of the catalogue's seeders, if the catalogue lists it.
    delay_s: float = 0  # How long its own announcement can wait, because it has another seeder.
    is_edition: bool = False  # Whether it belongs to the catalogue as a whole, and so must never wait.
    is_mirrored: bool = False  # Whether it is a mirror's copy, which is no origin even if it starts whole.
    shares: int = 0  # For its descriptor.


UNLISTED, MIRRORED = Listing(), Listing(is_mirrored=True)
