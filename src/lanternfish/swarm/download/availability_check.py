"""Checks that a publisher still has a whole collection, by having it read and verify every piece.

Any other seeder may leave a minute later, and may have come only to make a mirror delete the last copy.

Checking a sample would not be enough: an honest seeder advertises a piece until it fails to read it, and one
lost file may be a single piece among thousands.
"""

from collections.abc import Awaitable, Callable

from lanternfish.manifest import Manifest
from lanternfish.swarm.conversation import Conversation
from lanternfish.swarm.download.publisher_line import PublisherLine
from lanternfish.swarm.upload.read_through import PIECE_COUNT_BYTES

# The check fails if the publisher is not found within this time, or reads no further piece for as long.
SEEDER_TIMEOUT_S = 120.0


async def check_availability(line: PublisherLine, withdraw: Callable[[], Awaitable[Manifest]]) -> bool:
    """`withdraw` puts the mirror's copy out of everybody's reach, but only once the publisher is found."""
    manifest: Manifest | None = None

    async def follow_reading(publisher: Conversation) -> bool:
        nonlocal manifest
        manifest = manifest or await withdraw()
        publisher.say(b"")
        while (await publisher.listen(SEEDER_TIMEOUT_S)).uint(PIECE_COUNT_BYTES) != manifest.piece_count:
            pass
        return True

    return bool(await line.talk(follow_reading, SEEDER_TIMEOUT_S))
