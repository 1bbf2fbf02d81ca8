"""Opens the way to a circuit's next hop, in a time that shows nothing of other users' circuits.

Anybody can time an extension. If an open link made it quicker, a stranger could ask every guard whether it
has links to a hidden seeder's middles. So a guard makes a link handshake for each user and next hop, whether
or not it has the link already. Middles cannot tell users apart, and make one for all of them.
journal/side-channels.md compares this with keeping every link open.
"""

from collections.abc import Callable
from functools import partial

from lanternfish.directory import Relay
from lanternfish.host import budget, trim
from lanternfish.link import Link, Links
from lanternfish.wire import Address

# This is shorter than a link's idle timeout. Otherwise a user would find the link open only if somebody else
# had kept it so.
HANDSHAKE_LIFETIME_S = 240.0
MAX_HANDSHAKES = budget.REMEMBERED_HANDSHAKES.entries  # then the least recently used is forgotten


class Handshake:
    """A link handshake that was made for one user, or for all the circuits on which we are the middle."""

    __slots__ = ("began_at", "expires_at", "rtt", "waiting")

    def __init__(self, now: float, rtt: float | None = None) -> None:
        self.began_at = now
        self.expires_at = now + HANDSHAKE_LIFETIME_S
        self.rtt = rtt  # once it is answered
        self.waiting: tuple[Callable[[float], None], ...] = ()  # called once it is answered


class NextHops:
    def __init__(self, links: Links) -> None:
        self._links = links
        self._handshakes: dict[int, Handshake] = {}  # by a hash, which is smaller than the address

    def reach(self, relay: Relay, user: Address | None, now: float) -> tuple[Link, Handshake]:
        """The link, and the handshake that must be answered before this user's circuit may use it."""
        key = hash((relay.id, user))
        handshake = self._handshakes.get(key)
        if handshake is None or now > handshake.expires_at:
            self._handshakes.pop(key, None)
            handshake = self._handshakes[key] = Handshake(now)
            trim(self._handshakes, MAX_HANDSHAKES)
            self._links.handshake(relay.address, relay.key, now, partial(self._ended, key, handshake))
        elif user is not None:
            # A user's handshake lasts while the user keeps coming, so that a seeder can keep its lanes warm.
            handshake.expires_at = now + HANDSHAKE_LIFETIME_S
            self._handshakes[key] = self._handshakes.pop(key)
        link = self._links.connect(relay.address, relay.key, now)
        # The circuit may end before it has sent a cell. The link must outlast the handshake all the same, or
        # the moment at which it closed would show when somebody else had last used it.
        link.renew(now)
        return link, handshake

    def _ended(self, key: int, handshake: Handshake, rtt: float | None, now: float) -> None:
        waiting, handshake.waiting = handshake.waiting, ()
        if rtt is not None:
            handshake.rtt = rtt
            for proceed in waiting:
                proceed(now)
        elif self._handshakes.get(key) is handshake:
            del self._handshakes[key]
