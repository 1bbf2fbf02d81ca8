"""The publisher's side of its mirrors: it summons them, challenges their reports, and calls them to crowds.

The publisher dials nobody. Mirrors come to its desk, as readers come to a collection.
"""

import contextlib
from collections.abc import Callable
from functools import partial
from typing import Any

from lanternfish.archive import custody
from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.notices import NOTICE_NONCE_SIZE, Notice
from lanternfish.archive.pointer import EDITION_VERSION_BYTES, SignedEditionPointer, format_version_date
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.events import CustodyChanged, Event
from lanternfish.client.seeds import Seed, SeedingContext
from lanternfish.client.task import close_on_exit
from lanternfish.client.tasks.announcing import announce_record
from lanternfish.client.tasks.calling import Caller
from lanternfish.crypto import KEY_SIZE, SIGNATURE_SIZE, verify_signature
from lanternfish.host import TaskGroup
from lanternfish.library import keys
from lanternfish.library.records import PublishedEdition, hashed_record_key
from lanternfish.rendezvous.service import Listing
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.units import format_size
from lanternfish.store import StoreError
from lanternfish.swarm import bits
from lanternfish.swarm.conversation import BrokenOffError, Conversation
from lanternfish.swarm.upload import Seeding

CUSTODY_REVIEW_INTERVAL_S = 2.0
# A summons takes a slot of the catalogue's ring relays for hours, so a missed mirror gets few.
FIRST_SUMMONS_INTERVAL_S, SUMMONS_INTERVAL_S = 150, 1800


class Desk:
    """Deals with the mirrors of one edition while `run` runs."""

    def __init__(
        self,
        client: SeedingContext,
        edition: PublishedEdition,
        pointer: SignedEditionPointer,
        catalogue: Catalogue,
    ) -> None:
        self._client = client
        self._host = client.host
        self._edition = edition
        self._pointer = pointer
        self._entries = [*catalogue.collections, *catalogue.allowed_editions()]
        # For each earlier edition, the place of the collection to which it belongs.
        self._owners = [at for at, entry in enumerate(catalogue.collections) for _ in entry.earlier or ()]
        self._companions = [*custody.companions_of(catalogue).values()]
        self._custody = custody.Custody([entry.bytes for entry in catalogue.collections])
        self._seeding: Seeding | None = None
        self._caller: Caller | None = None
        self._is_roll_called = False
        self._heard: set[str] = set()  # The named mirrors that have reported since the last summons.
        self._staying: dict[Conversation, None] = {}  # Those of named mirrors, between their reports.

    def describe(self, asked_at: float = 0) -> dict[str, Any]:
        called = [seeding.manifest.name for seeding in (self._caller.called if self._caller else ())]
        named = self._client.choices.current_settings.named_mirrors
        found = self._custody.describe(named, self._host.unix_time(self._host.now), asked_at)
        found["pending"] = self._is_about_to_be_replaced()
        found["safe"] &= not found["pending"]
        return found | {"calling_for": called, "message": _verdict(found)}

    def call_roll(self) -> None:
        """Has the named mirrors report again now, and soon stops counting those that do not."""
        named = self._client.choices.current_settings.named_mirrors
        self._custody.call_roll(named, self._host.unix_time(self._host.now))
        self._is_roll_called = True
        while self._staying:
            self._staying.popitem()[0].say(b"")

    def _is_about_to_be_replaced(self) -> bool:
        """Whether the owner has asked for an edition or a takedown that mirrors cannot have yet."""
        choices = self._client.choices
        last = choices.published_edition
        is_last = last and last.pointer == self._edition.pointer and last.takedown != "unsigned"
        return not is_last or any(choices.transfers[id].has_pending_request for id in choices.publications())

    async def run(self, tell: Callable[[Event], object], *, public: bool) -> None:
        """If the key cannot be read, it does nothing, and mirrors just keep their copies."""

        def load() -> CatalogueSigner:
            keys.require_key_of_edition(home, self._edition.link)
            return keys.load_or_create_signer(home)

        host, user, home = self._host, self._client.user_node, self._client.library.home
        try:
            signer = await host.await_blocking_job("library", load)
        except (OSError, Refused, StoreError):
            return
        with contextlib.ExitStack() as held:
            user.vouch_with(partial(self._voucher_for, signer))
            held.callback(user.vouch_with, None)
            desk = user.start_seeding(
                custody.desk_of(signer.uri), host.now, public=public, listing=Listing(is_edition=True)
            )
            self._seeding = held.enter_context(close_on_exit(host, desk))
            desk.is_reported, desk.converse = False, partial(self._hear_reports, desk.key)
            self._caller = Caller(user, signer, self._pointer.edition, self._custody.__len__)
            group = held.enter_context(TaskGroup(host))
            group.spawn(self._caller, self._caller.run())
            group.spawn("summoning", self._summon(signer))
            await self._tell_changes(tell)

    async def _summon(self, signer: CatalogueSigner) -> None:
        """Summons the mirrors at the start, and again for one that is newly named, or is missed."""

        def is_due() -> bool:
            is_called, self._is_roll_called = self._is_roll_called, False
            named = {one["name"]: one["reported"] for one in self.describe()["named"]}
            is_missed = any(not named[name] and (is_called or name in self._heard) for name in named)
            return (is_missed and host.now > again_at) or not named.keys() <= summoned

        host, pause_s = self._host, FIRST_SUMMONS_INTERVAL_S
        while True:
            summoned = {*self._client.choices.current_settings.named_mirrors}
            self._heard.clear()
            again_at = host.now + pause_s
            summons = Notice.sign(signer, 0, host.random.randbytes(NOTICE_NONCE_SIZE))
            with close_on_exit(host, announce_record(self._client.user_node, signer.uri, summons)):
                while not is_due():
                    await host.sleep(CUSTODY_REVIEW_INTERVAL_S)
            if summoned.issuperset(self._client.choices.current_settings.named_mirrors):
                pause_s = SUMMONS_INTERVAL_S

    async def _tell_changes(self, tell: Callable[[Event], object]) -> None:
        was_safe = False
        while True:
            await self._host.sleep(CUSTODY_REVIEW_INTERVAL_S)
            if (found := self.describe())["safe"] != was_safe:
                was_safe = found["safe"]
                tell(CustodyChanged(self._edition.link, was_safe, found["message"]))

    def _voucher_for(self, signer: CatalogueSigner, seeding: Seeding) -> bytes:
        """Signs only for what the catalogue has listed. The home's other seeding must stay unrelated."""
        uri = seeding.manifest.uri
        is_ours = seeding is self._seeding or seeding in self._listed_seedings(str(uri))
        return signer.vouch_for_seeder(uri, seeding.key) if is_ours else b""

    def _listed_seedings(self, link: str) -> list[Seeding]:
        return [seed.seeding for seed in self._listed_seeds(link) if seed.seeding]

    def _listed_seeds(self, link: str) -> list[Seed]:
        seeds, choices, found = self._client.seeds, self._client.choices, []
        for root in seeds.roots_of(link):
            seed, path = seeds.get(root, link), choices.paths.get(hashed_record_key(root))
            is_listed = path and any(one.listed and one.link == link for one in path.links)
            if is_listed and seed and choices.overlaps_edition(root):
                found.append(seed)
        return found

    async def _hear_reports(self, desk_key: bytes, mirror: Conversation) -> None:
        while await self._hear_report(desk_key, mirror):
            self._staying[mirror] = None
            try:
                await mirror.wait_for_turn(custody.NAMED_REPORT_INTERVAL_S)
            finally:
                self._staying.pop(mirror, None)

    async def _hear_report(self, desk_key: bytes, mirror: Conversation) -> bool:
        """Returns whether the mirror is a named one."""
        head = await mirror.listen(custody.CONVERSATION_PATIENCE_S)
        key, version = head.take(KEY_SIZE), head.uint(EDITION_VERSION_BYTES)
        size, claims = head.uint(custody.BITSET_SIZE_BYTES), head.read_remaining()
        if version != self._pointer.version or size != -(-(len(self._entries) + len(self._companions)) // 8):
            raise BrokenOffError
        while len(claims) < size:
            claims += (await mirror.listen(custody.CONVERSATION_PATIENCE_S)).read_remaining()
        entries = int.from_bytes(claims, "little") & bits.lowest_n_bits(len(self._entries))
        drawn, can_judge = await self._draw_pieces(entries)
        challenge = self._host.random.randbytes(custody.CHALLENGE_NONCE_SIZE)
        challenge += b"".join(number.to_bytes(custody.INDEX_BYTES) for place in drawn for number in place)
        mirror.say(challenge)
        response = await mirror.listen(custody.CONVERSATION_PATIENCE_S)
        signed = custody.response_bytes_to_sign(desk_key, claims, challenge)
        if not verify_signature(key, signed, response.take(SIGNATURE_SIZE)):
            raise BrokenOffError
        name, now = custody.name_of_mirror(key), self._host.unix_time(self._host.now)
        named = self._client.choices.current_settings.named_mirrors
        self._custody.note_follower(name, named)
        self._client.news.notify()
        if not can_judge:
            raise BrokenOffError
        if response.read_remaining() != b"".join(
            custody.proof_of(challenge, key, one) for one in drawn.values()
        ):
            self._custody.reject(name)
            raise BrokenOffError
        originals = entries & bits.lowest_n_bits(len(self._entries) - len(self._owners))
        whole = originals & ~self._incomplete_in(claims)
        mirror.say(self._custody.accept(name, whole, originals, named, now).to_bytes(2))
        self._heard |= {name} & named.keys()
        return name in named

    def _incomplete_in(self, claims: bytes) -> int:
        """Returns the collections of which a report lacks a companion, or a served earlier edition."""

        def lacks(place: int) -> bool:
            return not claims[place // 8] >> place % 8 & 1

        first, incomplete = len(self._entries) - len(self._owners), bytearray(len(claims))
        owners = [
            one
            for at, one in enumerate(self._owners, first)
            if lacks(at) and self._may_have(self._entries[at].link)
        ]
        owners += (
            one for at, some in enumerate(self._companions, len(self._entries)) if lacks(at) for one in some
        )
        for owner in owners:
            incomplete[owner // 8] |= 1 << owner % 8
        return int.from_bytes(incomplete, "little")

    def _may_have(self, link: str) -> bool:
        """Whether the publisher serves all of a link, or has yet to find out."""
        return any(
            seed.seeding.is_complete and not seed.seeding.has_lost_files if seed.seeding else not seed.refusal
            for seed in self._listed_seeds(link)
        )

    async def _draw_pieces(self, entries: int) -> tuple[dict[tuple[int, int], bytes], bool]:
        """Reads random pieces of the claimed entries, with large ones as likely as they are large.

        It also returns whether they can test the claim, which they cannot if none could be read.
        """
        random, drawn, has_failed = self._host.random, {}, False
        places = [at for start, count in bits.set_bit_runs(entries) for at in range(start, start + count)]
        first = len(self._entries) - len(self._owners)
        places = [at for at in places if at < first or self._listed_seedings(self._entries[at].link)]
        weights = [1 + self._entries[place].bytes for place in places]
        for place in random.choices(places, weights, k=custody.CHALLENGED_PIECES) if places else ():
            seeding = next(iter(self._listed_seedings(self._entries[place].link)), None)
            try:
                if not seeding:
                    raise BrokenOffError
                if count := seeding.manifest.piece_count:
                    piece = random.randrange(count)
                    [drawn[place, piece]] = await self._client.user_node.proofs.read(seeding.source, [piece])
            except BrokenOffError:
                has_failed = True
        return drawn, bool(drawn) or not has_failed


def _verdict(found: dict[str, Any]) -> str:
    def part(whose: str) -> str:
        size, total = format_size(found[f"{whose}_bytes"]), format_size(found["total_bytes"])
        return (
            f"{found[f'{whose}_collections']:,} of {found['collections']:,} collections ({size} of {total})"
        )

    since = found["since"] and f" since {format_version_date(found['since'])}"
    if found["safe"]:
        return f"You can switch off now. Mirrors that you have named have held all of this edition{since}."
    if found["pending"]:
        return "Stay online. A new edition is being prepared, and no mirror can have that yet."
    if not found["collections"]:
        return (
            "Stay online. No mirror that you have named has shown that it has this edition, which is empty."
        )
    if not (found["held_collections"] or found["incomplete_collections"]):
        return "No mirror has shown that it holds any of this edition, so readers may need this computer."
    named = f"Mirrors that you have named have held {part('named')}{since}." if since else ""
    strangers = f"With mirrors that you have not named, which may leave at any time, {part('held')} are held."
    is_more = found["held_collections"] > found["named_collections"]
    lacking = found["incomplete_collections"] and (
        f"For {found['incomplete_collections']:,} more, your mirrors have the files, but lack previews,"
        " descriptions or an older edition."
    )
    return " ".join(
        filter(None, ["Readers may still need this computer.", named, lacking, strangers * is_more])
    )
