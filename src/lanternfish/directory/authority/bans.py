"""Keeps out the relays that a majority of the authorities' operators have banned.

Each authority signs its operator's last decision on every target, and all pass on each signed list that no
other one includes. One that returns with an old or empty disk thus gets back its own too, and merges them
with whatever it has decided meanwhile. One that replaces another takes over its decisions in the same way.

An authority goes on vouching for a relay that only a minority have banned, even if it is one of them. So a
lone ban changes nothing while another is down.
"""

import hashlib
import math
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial

from lanternfish.directory.authority.ban_lists import Ban, BanList, Decision, Decisions, HeldLists, SignedBans
from lanternfish.directory.authority.gossip import Gossip, SignedMessage
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.consensus import SignatureSubject, statement_to_sign
from lanternfish.directory.keys import AuthorityKey, AuthoritySecret
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.periods import DAY
from lanternfish.host import Host, evict_oldest_entries, no_op_callback
from lanternfish.wire import Address, Malformed

SAVED_BANS_KEY_PREFIX = "ban-decisions-"
SAVED_WHOLE_LIST_KEY_PREFIX = "signed-bans-"  # Homes of format 6 and earlier have one list of each author.
# A retired authority's lists are passed on for this long. Its key may be stolen, so no more are taken later.
INHERITANCE_S = DAY
MIN_RECEIPT_INTERVAL_S = 1.0  # However often a colleague changes its bans, they are sent back no more often.
MAX_REFUSED_RELAYS = 4096  # Beyond this many, the one that was refused longest ago is forgotten.


class BanRegister:
    """Holds and passes on every authority's bans, and says which relays a majority of them cover."""

    def __init__(
        self, host: Host, gossip: Gossip, directory_client: DirectoryClient, secret: AuthoritySecret
    ) -> None:
        self.on_merged: Callable[[float], object] = no_op_callback  # Once other decisions have joined ours.
        # The addresses of the relays that have lately been kept out, by key.
        self.refused: dict[bytes, Collection[Address]] = {}
        self._host = host
        self._gossip = gossip
        self._directory_client = directory_client
        self._secret = secret
        self._held: dict[AuthorityKey, HeldLists] = {}
        self._by_authority: dict[AuthorityInfo, BanList] = {}  # Emptied whenever it may have changed.
        self._on_caught_up: Callable[[float], object] | None = None
        self._answered: set[AuthorityKey] = set()  # Those who have said what they hold of our bans.
        self._keepers: set[AuthorityKey] = set()  # Those who have sent our latest list back.
        self._askers: set[AuthorityKey] = set()  # Those who have asked that since the last regular message.
        # The authors whose lists are not on the disk yet, and whether each is being written.
        self._unsaved: dict[AuthorityKey, bool] = {}
        self._receipts_due: dict[AuthorityKey, None] = {}
        self._receipts_sent_at = -math.inf
        self._receipt_timer = host.timer(self._send_receipts)
        self._timer = host.timer(self._repeat)
        if any(self._held_of(author).version for author in self._authors()):
            self._timer.set(host.now)
        gossip.on_bans = self._on_message
        directory_client.on_consensus.append(lambda consensus, now: self._by_authority.clear())

    @property
    def own(self) -> BanList:
        return self._decisions_of(self._secret.public).bans()

    @property
    def own_version(self) -> int:
        return self._held_of(self._secret.public).version

    @property
    def is_caught_up(self) -> bool:
        """Whether a majority have been consulted, so that `own` is not from an old or empty disk."""
        return 1 + len(self._answered) >= self._directory_client.network.majority_size

    @property
    def is_own_list_safe(self) -> bool:
        """Whether a majority have this authority's latest decisions, and its colleagues on their disks."""
        return 1 + len(self._keepers) >= self._directory_client.network.majority_size

    def catch_up(self, done: Callable[[float], object], now: float) -> None:
        """Asks the others for the bans that they hold, until enough have answered."""
        self._on_caught_up = done
        self._timer.set(now)

    def next_version(self, now: float) -> int:
        latest = max(
            (one.version for one in self._decisions_of(self._secret.public).by_target.values()), default=0
        )
        return max(self.own_version + 1, latest + 1, int(self._host.unix_time(now)))

    def undecided(self, targets: Iterable[Ban], since: int) -> list[Ban]:
        """Returns the targets whose bans this authority is not known to have renewed or lifted since then."""
        own = self._decisions_of(self._secret.public)
        return [
            target
            for target in targets
            if (own.by_target[target].version if target in own.by_target else own.horizon) < since
        ]

    def changes_to_reach(self, bans: Iterable[Ban]) -> dict[Ban, bool]:
        wanted, own = dict.fromkeys(bans), self.own.bans
        return {one: one in wanted for one in own | wanted if (one in wanted) != (one in own)}

    def set_own(self, bans: Iterable[Ban], now: float, dated: int | None = None) -> None:
        """Replaces the bans of this authority that it knows of, so catch up first."""
        self.decide(self.changes_to_reach(bans), now, dated)

    def decide(self, changes: Mapping[Ban, bool], now: float, dated: int | None = None) -> None:
        """Bans each target, or lifts its ban, unless a decision from after `dated` should yet turn up."""
        dated, author = dated or self.next_version(now), self._secret.public
        earlier = self._decisions_of(author)
        made = {target: Decision(dated, is_banned) for target, is_banned in changes.items()}
        decisions = Decisions({**earlier.by_target, **made}, earlier.horizon).trimmed()
        unsigned = SignedBans(author.signing, max(dated, self.own_version + 1), bans=decisions.encode())
        self._hold(author, HeldLists([unsigned._replace(signature=self._secret.sign(unsigned.statement))]))
        self._timer.set(now)

    def by_authority(self) -> dict[AuthorityInfo, BanList]:
        """Returns the bans of the authorities that are in office."""
        if not self._by_authority:
            members = self._directory_client.network.authorities
            self._by_authority = {one: self._decisions_of(one.key).bans() for one in members}
        return dict(self._by_authority)

    def banners_of(self, key: bytes, addresses: Collection[Address]) -> list[AuthorityInfo]:
        return [
            one for one, its in self.by_authority().items() if its.bans and any(its.covering(key, addresses))
        ]

    def is_banned(self, key: bytes, addresses: Collection[Address]) -> bool:
        is_banned = len(self.banners_of(key, addresses)) >= self._directory_client.network.majority_size
        if is_banned:
            self.refused.pop(key, None)
            self.refused[key] = addresses
            evict_oldest_entries(self.refused, MAX_REFUSED_RELAYS)
        return is_banned

    def _predecessors(self, member: AuthorityKey) -> list[tuple[AuthorityKey, int]]:
        """Returns those who have had a member's seat, the earliest first, and when each retired."""
        lines: dict[AuthorityKey, list[tuple[AuthorityKey, int]]] = {}
        for header in (signed.header for signed in self._directory_client.consensus.handovers):
            assert header.successor
            old, new = ([one.key for one in each.authorities] for each in (header.network, header.successor))
            left, came = [key for key in old if key not in new], [key for key in new if key not in old]
            for retired, successor in zip(left, came, strict=False):
                lines[successor] = [*lines.pop(retired, []), (retired, header.serial)]
        return lines.get(member, [])

    def _decisions_of(self, member: AuthorityKey) -> Decisions:
        """Returns a member's own decisions, and those of its predecessors that it has not overruled."""
        inherited = Decisions()
        for retired, retired_at in self._predecessors(member):
            inherited = self._held_of(retired).decisions.merged(inherited).as_of(retired_at)
        return self._held_of(member).decisions.merged(inherited)

    def _authors(self) -> list[AuthorityKey]:
        """Returns the members, and those who have retired so lately that their lists still travel."""
        members = [one.key for one in self._directory_client.network.authorities]
        since = self._directory_client.consensus.serial - INHERITANCE_S
        return members + [key for one in members for key, at in self._predecessors(one) if at > since]

    def _held_of(self, author: AuthorityKey) -> HeldLists:
        if author not in self._held:
            saved = self._host.load_saved_value(SAVED_BANS_KEY_PREFIX + author.signing.hex())
            whole = self._host.load_saved_value(SAVED_WHOLE_LIST_KEY_PREFIX + author.signing.hex())
            self._held[author] = (
                HeldLists([SignedBans.decode(whole)])
                if whole and not saved
                else HeldLists.decode(saved or b"")
            )
        return self._held[author]

    def _hold(self, author: AuthorityKey, held: HeldLists) -> None:
        self._held[author] = held
        self._by_authority.clear()
        self._host.save_value(SAVED_BANS_KEY_PREFIX + author.signing.hex(), held.encode())
        self._timer.set_no_later_than(self._host.now + self._directory_client.periods.probe)
        if author == self._secret.public:
            self._keepers.clear()
        else:
            self._unsaved.setdefault(author, False)
            self._save(author)

    def _save(self, author: AuthorityKey) -> None:
        """Writes a colleague's lists through to the disk, since sending them back tells it that they are."""

        def end(is_saved: object, now: float) -> None:
            self._unsaved[author] = False
            if held is not self._held[author]:
                self._save(author)
            elif is_saved is True:
                del self._unsaved[author]
                self._receipts_due[author] = None
                self._receipt_timer.set_no_later_than(
                    max(now, self._receipts_sent_at + MIN_RECEIPT_INTERVAL_S)
                )

        if not self._unsaved[author]:
            self._unsaved[author], held = True, self._held[author]
            write = self._host.write_through or (lambda key, value: True)
            key = SAVED_BANS_KEY_PREFIX + author.signing.hex()
            self._host.run("colleagues' bans", partial(write, key, held.encode()), end, end)

    def _take_in(self, author: AuthorityKey, signed: SignedBans, now: float) -> None:
        if not signed.version or signed in (known := self._held_of(author).lists):
            return
        if not author.verify_signature(signed.statement, signed.signature):
            raise Malformed("list of bans is not signed by its author")
        if signed in (held := HeldLists([*known, signed])).lists:
            self._hold(author, held)
            own = self._held_of(self._secret.public)
            if len(own.lists) > 1 or own.decisions != self._decisions_of(self._secret.public):
                self.decide({}, now)
                self.on_merged(now)
            elif author == self._secret.public:
                self.on_merged(now)

    def _repeat(self, now: float) -> None:
        self._timer.set(now + self._directory_client.periods.probe)
        self._askers.clear()
        for author in list(self._unsaved):
            self._save(author)
        self._send_held(self._authors(), None, now)
        self._note_if_caught_up(now)
        if self._on_caught_up:
            self._send(b"", now)

    def _send_receipts(self, now: float) -> None:
        due, self._receipts_due, self._receipts_sent_at = self._receipts_due, {}, now
        self._send_held(due, None, now)

    def _send_held(self, authors: Iterable[AuthorityKey], asker: AuthorityKey | None, now: float) -> None:
        """The `asker` is told even that nothing of its own is held."""
        for author in (one for one in authors if one not in self._unsaved):
            nothing = [SignedBans(author.signing)] if author == asker else []
            for signed in self._held_of(author).lists or nothing:
                self._send(signed.encode(), now)

    def _send(self, body: bytes, now: float) -> None:
        network, subject = self._directory_client.network, SignatureSubject.BANS
        if (seat := network.authority_index(self._secret.public)) is not None:
            serial, digest = int(self._host.unix_time(now)), hashlib.sha256(body).digest()
            signature = self._secret.sign(statement_to_sign(subject, network, serial, digest))
            self._gossip.broadcast(SignedMessage(subject, serial, seat, digest, signature, body), now)

    def _on_message(self, message: SignedMessage, now: float) -> None:
        sender = self._directory_client.network.authorities[message.author].key
        if not message.body:
            if sender not in self._askers:
                self._askers.add(sender)
                self._timer.set_no_later_than(now + self._directory_client.periods.probe)
                self._send_held(self._authors(), sender, now)
            return
        signed = SignedBans.decode(message.body)
        for author in (one for one in self._authors() if one.signing == signed.author):
            self._take_in(author, signed, now)
            if author == self._secret.public:
                self._answered.add(sender)
                if signed in self._held_of(author).lists:
                    self._keepers.add(sender)
                self._note_if_caught_up(now)

    def _note_if_caught_up(self, now: float) -> None:
        if self._on_caught_up and self.is_caught_up:
            done, self._on_caught_up = self._on_caught_up, None
            done(now)
