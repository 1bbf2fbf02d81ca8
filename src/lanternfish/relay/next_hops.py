"""Opens the link to a circuit's next relay, in a time that reveals nothing about other users' circuits.

Anybody can time the extension of a circuit. If an already open link made it faster, an attacker could test
every guard for a link to a hidden seeder's middle relays. A guard therefore performs a link handshake for
each pair of user and next relay, even if the link is already open. A middle relay cannot distinguish users,
and performs one handshake for all of them. journal/side-channels.md compares this with keeping every link
open.
"""

from collections.abc import Callable
from functools import partial

from lanternfish.directory import Relay
from lanternfish.host import budget, evict_oldest_entries
from lanternfish.link import Link, Links
from lanternfish.wire import Address

# A user's handshake with the next relay is remembered for less than a link's idle timeout. Otherwise a user
# could find the link still open without a handshake, and learn that another user had kept it open.
REMEMBERED_HANDSHAKE_LIFETIME_S = 240.0
# When more handshakes than this are remembered, the least recently used is forgotten.
MAX_REMEMBERED_HANDSHAKES = budget.REMEMBERED_HANDSHAKES.max_entries


class NextHopHandshake:
    """A link handshake with the next relay, made for one user at a guard, or for all users at a middle."""

    __slots__ = ("began_at", "expires_at", "rtt", "waiting")

    def __init__(self, now: float, rtt: float | None = None) -> None:
        self.began_at = now
        self.expires_at = now + REMEMBERED_HANDSHAKE_LIFETIME_S
        self.rtt = rtt  # The link handshake's round-trip time, or None until the next relay has answered.
        # The callbacks to run when the next relay answers the handshake.
        self.waiting: tuple[Callable[[float], None], ...] = ()


class NextHops:
    """Makes each user wait for a link handshake with the next relay, even if that link is already open.

    The time that a circuit takes to build therefore reveals nothing about other users' circuits. A user's
    recent handshakes are remembered, and are not repeated.
    """

    def __init__(self, links: Links) -> None:
        self._links = links
        # Keyed by a hash of the next relay's id and the user's address, which takes less memory than the pair
        # itself.
        self._handshakes: dict[int, NextHopHandshake] = {}

    def connect_for_user(
        self, relay: Relay, user: Address | None, now: float
    ) -> tuple[Link, NextHopHandshake]:
        """Returns the link to `relay`, and the handshake that this user's circuit must wait for."""
        key = hash((relay.id, user))
        handshake = self._handshakes.get(key)
        if handshake is None or now > handshake.expires_at:
            self._handshakes.pop(key, None)
            handshake = self._handshakes[key] = NextHopHandshake(now)
            evict_oldest_entries(self._handshakes, MAX_REMEMBERED_HANDSHAKES)
            self._links.handshake(relay.address, relay.key, now, partial(self._ended, key, handshake))
        elif user is not None:
            # Each use extends the lifetime of a user's handshake, so that a seeder can avoid new handshakes
            # by using its lanes regularly.
            handshake.expires_at = now + REMEMBERED_HANDSHAKE_LIFETIME_S
            self._handshakes[key] = self._handshakes.pop(key)
        link = self._links.connect(relay.address, relay.key, now)
        # The link's idle timeout is renewed even if this circuit never sends a cell. The link must outlive
        # the remembered handshake, or its closing time would reveal when another user last used it.
        link.postpone_idle_timeout(now)
        return link, handshake

    def _ended(self, key: int, handshake: NextHopHandshake, rtt: float | None, now: float) -> None:
        waiting, handshake.waiting = handshake.waiting, ()
        if rtt is not None:
            handshake.rtt = rtt
            for proceed in waiting:
                proceed(now)
        elif self._handshakes.get(key) is handshake:
            del self._handshakes[key]
