"""A seeder's side: it offers collections, and answers the introductions that come for them."""

from collections.abc import Callable
from functools import partial

from lanternfish.crypto import KEY_SIZE, Responder, derive
from lanternfish.directory import Relay, Side
from lanternfish.directory.client import Follower
from lanternfish.host import Host, trim
from lanternfish.manifest import ShareLink
from lanternfish.onion import Circuits
from lanternfish.rendezvous.connection import Channel
from lanternfish.rendezvous.descriptors import Peer, Persona
from lanternfish.rendezvous.introduction import LABEL_SIZE, Invitation, label, prologue
from lanternfish.rendezvous.service.announcer import Announcer, Notice
from lanternfish.rendezvous.service.intro_circuits import MailboxSet
from lanternfish.rendezvous.service.join import Join
from lanternfish.rendezvous.topic import day_of
from lanternfish.wire import Malformed, Reader

# Collections that share mailboxes can be seen to have one seeder, but every set costs traffic at rest.
MOST_MAILBOX_SETS = 4
INTRODUCTIONS_REMEMBERED = 32_768  # against replays; the oldest are forgotten
MOST_JOINS = 1024  # circuits still on their way to a meeting; further introductions are ignored

Admit = Callable[[bytes, float], bytes | None]


class Listener:
    def __init__(
        self, host: Host, circuits: Circuits, follower: Follower, secret: bytes, public: bool
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._follower = follower
        # Whoever saw a public seeder's address must not know it again when it hides.
        self._secret = derive(secret, b"public" if public else b"hidden")
        self._public = public
        self._announcer = Announcer(host, circuits, follower, public)
        self._offers: dict[bytes, Offer] = {}  # by label
        self._sets: dict[MailboxSet, list[Offer]] = {}
        self._seen: dict[bytes, None] = {}
        self._joins: dict[Join, Offer] = {}
        follower.listeners.append(self._list_changed)

    def offer(
        self,
        link: ShareLink,
        complete: bool,
        now: float,
        *,
        admit: Admit,
        on_open: Callable[[Channel, float], object],
        on_findable: Callable[[float], object],
    ) -> "Offer":
        """`admit` turns a downloader's hello into our greeting, or None to ignore it.

        A downloader that was admitted may never arrive, so `admit` should set nothing aside.
        """
        if len(self._sets) < MOST_MAILBOX_SETS:
            mailboxes = self._open_mailboxes(now)
        else:
            mailboxes = min(self._sets, key=lambda mailboxes: len(self._sets[mailboxes]))
        offer = Offer(self, mailboxes, link, complete, now, admit, on_open, on_findable)
        assert offer._label not in self._offers, "offered twice"
        self._offers[offer._label] = offer
        self._sets[mailboxes].append(offer)
        return offer

    def _open_mailboxes(self, now: float) -> MailboxSet:
        def deliver(introduction: bytes, now: float) -> None:
            # Answering for a collection of other mailboxes would show that the two have one seeder.
            offer = self._offers.get(introduction[:LABEL_SIZE])
            if offer is not None and offer._mailboxes is mailboxes:
                offer.introduce(introduction, now)
            else:
                self._host.drops["introduction for no offer"] += 1

        mailboxes = MailboxSet(
            self._host,
            self._circuits,
            self._public,
            now,
            on_introduction=deliver,
            on_change=self._mailboxes_changed,
        )
        self._sets[mailboxes] = []
        return mailboxes

    def _mailboxes_changed(self, mailboxes: MailboxSet, now: float) -> None:
        for offer in self._sets[mailboxes]:
            offer._timer.set(now)

    def _list_changed(self, now: float) -> None:
        if self._follower.current is not None:
            for mailboxes in self._sets:
                mailboxes.review(self._follower.current, now)
        for offer in list(self._offers.values()):
            offer._notice.review(now)

    def _answer(self, offer: "Offer", introduction: bytes, now: float) -> str | None:
        """Returns why not, if it does not."""
        message = introduction[LABEL_SIZE:]
        # With the label, or one ephemeral key sent to two collections would show that they have one seeder.
        mark = offer._label + message[:KEY_SIZE]
        if mark in self._seen:
            return "introduction repeated"
        if len(self._joins) >= MOST_JOINS:
            return "too many meetings at once"
        try:
            responder = Responder(offer._persona.channel_key, prologue(offer._link, offer.key), message)
            invitation = Invitation.read(Reader(responder.payload))
        except Malformed:
            return "malformed introduction"
        if abs(invitation.day - day_of(offer._link, self._host.unix_time(now))) > 1:
            return "introduction too old"
        relays = self._follower.current
        meeting = None if relays is None else relays.get(invitation.meeting_id)
        if meeting is None or (self._public and meeting.side is not Side.SEED):
            return "meeting relay not allowed"

        self._seen[mark] = None
        trim(self._seen, INTRODUCTIONS_REMEMBERED)
        greeting = offer._admit(invitation.hello, now)
        if greeting is None:
            return "introduction not admitted"
        try:
            keys, reply = responder.reply(greeting, self._host.random)
        except Malformed:
            return "malformed introduction"
        route = partial(self._path_to, meeting)
        join = Join(self._host, self._circuits, route, invitation, keys, reply, greeting, now, self._joined)
        self._joins[join] = offer
        return None

    def _path_to(self, meeting: Relay, now: float) -> tuple[Relay, ...] | None:
        if self._public:
            return (meeting,)
        return self._circuits.paths.towards(meeting, now, self._circuits.busy)

    def _joined(self, join: Join, channel: Channel | None, now: float) -> None:
        offer = self._joins.pop(join)
        if channel is not None:
            offer._on_open(channel, now)

    def _withdraw(self, offer: "Offer", now: float) -> None:
        del self._offers[offer._label]
        for join in [join for join, owner in self._joins.items() if owner is offer]:
            del self._joins[join]
            join.abandon(now)
        self._sets[offer._mailboxes].remove(offer)
        if not self._sets[offer._mailboxes]:
            del self._sets[offer._mailboxes]
            offer._mailboxes.close(now)


class Offer:
    """One collection, as this seeder offers it."""

    def __init__(
        self,
        listener: Listener,
        mailboxes: MailboxSet,
        link: ShareLink,
        complete: bool,
        now: float,
        admit: Admit,
        on_open: Callable[[Channel, float], object],
        on_findable: Callable[[float], object],
    ) -> None:
        self._persona = Persona(listener._secret, link)
        self.key = self._persona.key
        self.peer: Peer | None = None  # our own record, once it names a mailbox
        self._listener = listener
        self._mailboxes = mailboxes
        self._link = link
        self._label = label(link, self.key)
        self._complete = complete
        self._admit = admit
        self._on_open = on_open
        self._on_findable: Callable[[float], object] | None = on_findable
        self._announced: object = None
        self._closed = False
        self._notice = Notice(listener._announcer, link, self._persona.secret, complete, self._check_findable)
        self._timer = listener._host.timer(self._update, now)

    @property
    def waiting(self) -> str | None:
        """Why downloaders could not find it just now, for people."""
        follower = self._listener._follower
        if follower.current is None:
            return follower.waiting
        if not self._mailboxes.is_open:
            return f"no circuit can be built through the {len(follower.current.relays)} listed relays"
        return None if self._notice.is_stored else "too few relays have taken the announcement"

    def introduce(self, introduction: bytes, now: float) -> None:
        """For an introduction that came over a channel."""
        if not self._closed and (refusal := self._listener._answer(self, introduction, now)):
            self._listener._host.drops[refusal] += 1

    def set_complete(self, complete: bool, now: float) -> None:
        self._complete = complete
        if not self._closed:
            self._timer.set(now)

    def close(self, now: float) -> None:
        """Channels that are open stay so. The announcements lapse by themselves."""
        if not self._closed:
            self._closed = True
            self._timer.cancel()
            self._notice.close(now)
            self._listener._withdraw(self, now)

    def _update(self, now: float) -> None:
        mailboxes, listener = self._mailboxes.current, self._listener
        # After an outage the record may say nothing new, but it tells waiting downloaders to try again.
        state = mailboxes, self._complete, max(1, self._mailboxes.spells)
        if mailboxes and state != self._announced:
            self._announced = state
            unix_time = listener._host.unix_time(now)
            self.peer = self._persona.sign(listener._public, self._complete, mailboxes, unix_time)
            self._notice.publish(self.peer, now)
        self._check_findable(now)

    def _check_findable(self, now: float) -> None:
        if self._on_findable is not None and self._mailboxes.is_open and self._notice.is_stored:
            on_findable, self._on_findable = self._on_findable, None
            on_findable(now)
