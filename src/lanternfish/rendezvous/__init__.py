"""How a downloader finds seeders and opens a channel to one, with neither learning the other's address.

seeder      `Listener` keeps mailboxes at introduction points, and announces them to ring relays
downloader  `Finder` reads the announcements; a `Meeting` posts an introduction to a mailbox
relays      `services` store announcements, keep mailboxes, and join the two circuits at a meeting
"""

from lanternfish.host import Host
from lanternfish.onion import Service
from lanternfish.rendezvous.announcer import Announcer, Notice
from lanternfish.rendezvous.channel import Channel
from lanternfish.rendezvous.finder import Finder, Lookup
from lanternfish.rendezvous.introduction import LARGEST_GREETING, LARGEST_HELLO
from lanternfish.rendezvous.introduction_point import IntroductionPoint
from lanternfish.rendezvous.listener import Listener, Offer
from lanternfish.rendezvous.meeting import Meeting
from lanternfish.rendezvous.meeting_point import MeetingPoint
from lanternfish.rendezvous.messages import Request, service
from lanternfish.rendezvous.peer import RECORD_SIZE, Peer
from lanternfish.rendezvous.ring_store import RingStore

__all__ = [
    "LARGEST_GREETING",
    "LARGEST_HELLO",
    "RECORD_SIZE",
    "Announcer",
    "Channel",
    "Finder",
    "Listener",
    "Lookup",
    "Meeting",
    "Notice",
    "Offer",
    "Peer",
    "services",
]


def services(host: Host) -> dict[int, Service]:
    """All that a relay does as the last hop of a circuit."""
    store, introductions, meetings = RingStore(host), IntroductionPoint(host), MeetingPoint(host)
    return {
        Request.ANNOUNCE: service(host, store.announce),
        Request.LOOK_UP: service(host, store.look_up),
        Request.LISTEN: service(host, introductions.listen),
        Request.INTRODUCE: service(host, introductions.introduce),
        Request.WAIT: service(host, meetings.wait),
        Request.JOIN: service(host, meetings.join),
    }
