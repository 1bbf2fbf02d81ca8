"""The two times at which waiting costs more than asking twice: the end of a download, and a player's jump."""

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import Feed
from lanternfish.swarm.download.request_table import Worktable
from lanternfish.swarm.messages import Up

# When what is missing would take all feeds together this long, the fastest few are each asked for all of it.
LAST_GASP = 0.15
LAST_GASP_CHUNKS = 4
LAST_GASP_FEEDS = 3

# The first parcels that a player waits for are asked of several feeds at once, so that hardly a chunk needs
# repair, which takes round trips. Each feed gives this much of its time to that (journal/web-page.md).
RUSH_PARCELS = 2
RUSH_COPIES = 4
RUSH_TIME = 1.5


def end_game(table: Worktable, feeds: list[Feed], copies: bool, now: float) -> None:
    """Everything has been started. What matters now is when the last chunk arrives. Fastest feed first."""
    missing = sum(assembly.missing.bit_count() for assembly in table.open.values())
    last_gasp = missing <= LAST_GASP_CHUNKS + LAST_GASP * sum(feed.rate for feed in feeds)
    for rank, feed in enumerate(feeds):
        if copies and not feed.hurried and not table.with_free:
            feed.hurried = True
            feed.tell(Up.HURRY, now)
        if last_gasp and rank < LAST_GASP_FEEDS:
            _ask_for_the_rest(table, feed, now)
        else:
            _help(table, feed, max(feeds, key=Feed.finish_time), now)


def _ask_for_the_rest(table: Worktable, feed: Feed, now: float) -> None:
    for number, assembly in table.open.items():
        chunks = assembly.missing & ~feed.asked.get(number, 0)
        if chunks and feed.supplier.has >> number & 1 and not assembly.tainted:
            table.ask(feed, assembly, chunks, now)


def _help(table: Worktable, feed: Feed, slowest: Feed, now: float) -> None:
    """Moves work from the end of the longest backlog, for as long as it would arrive sooner here."""
    for number, chunks in reversed(list(slowest.asked.items())):
        assembly = table.open[number]
        if assembly.tainted or not feed.supplier.has >> number & 1:
            continue
        lead = slowest.finish_time() - feed.finish_time(1) - feed.receiver.rtt / 2
        count = int(lead / (1 / feed.rate + 1 / slowest.rate))
        if count < 1:
            return
        if chunks := bits.tail(chunks & ~feed.asked.get(number, 0), count):
            table.ask(feed, assembly, chunks, now)
            slowest.cancel(number, chunks)


def rush(table: Worktable, feeds: list[Feed], awaited: list[int], now: float) -> None:
    """Acts only after a jump: in steady play, what the player needs next was started long ago."""
    if table.throttle.rate is not None:
        return  # the copies would use up what the limit allows
    room = {feed: int(feed.rate * RUSH_TIME) for feed in sorted(feeds, key=Feed.finish_time)}
    for number in awaited[:RUSH_PARCELS]:
        if not table.picker.unstarted >> number & 1 or not table.has_room:
            return
        assembly = table.start(number)
        for _ in range(RUSH_COPIES):
            left = assembly.missing
            for feed in room:
                chunks = bits.head(left & ~feed.asked.get(number, 0), room[feed])
                if chunks and feed.supplier.has >> number & 1:
                    table.ask(feed, assembly, chunks, now)
                    room[feed] -= chunks.bit_count()
                    left ^= chunks
