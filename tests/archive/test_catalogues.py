"""Publishers, readers and mirrors, on a simulated network with the target's loss and delay."""

import tempfile
from pathlib import Path
from random import Random

import pytest

from lab import MBIT
from lab.memory_disk import MemoryDisk
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.archive import catalogue as documents
from lanternfish.archive import publisher as signing
from lanternfish.archive.catalogue import MAX_NAME_CHARACTERS, Catalogue, CatalogueEntry
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.archive.pointer import (
    MAX_EDITION_VERSION,
    VERSION_TIMESTAMP_BITS,
    CatalogueUri,
    SignedEditionPointer,
)
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.events import event_to_json
from lanternfish.client.tasks import subscriber as subscribers
from lanternfish.client.tasks.announcing import CataloguePointerAnnouncer
from lanternfish.client.tasks.catalogue_mirror import MAX_CONCURRENT_MIRROR_DOWNLOADS, CatalogueMirror
from lanternfish.client.tasks.subscriber import CatalogueSubscriber
from lanternfish.library.database import Database
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import PIECE_SIZE, ShareUri
from lanternfish.node.user import UserNode
from lanternfish.runtime import Home
from lanternfish.store import DownloadDestination, SharedPath, StoreError
from lanternfish.wire import Malformed
from lanternfish.wire.sizes import CHUNK_SIZE

SECRET = bytes(range(32))
URI = CatalogueUri.from_secret_key(SECRET)
HOME = Path("/")
MAPS, REVISED_MAPS = Original.make("maps", [40_000, 5]), Original.make("maps", [40_000, 6])
TALK = Original.make("talk", [30_000])
LOST = [Original.make(f"lost {n}", [1]) for n in range(MAX_CONCURRENT_MIRROR_DOWNLOADS)]


def listing(*originals: Original) -> Catalogue:
    return Catalogue(
        "Harbour", "The Trust", tuple(CatalogueEntry(o.name, str(o.uri), 1, 1) for o in originals)
    )


def new_subscriptions() -> SubscriptionTable:
    """Returns an empty subscription store in a temporary home, which is deleted along with the store."""
    folder = tempfile.TemporaryDirectory()
    subscriptions = SubscriptionTable(Database(Home(Path(folder.name))))
    subscriptions.folder = folder
    return subscriptions


def issue(
    signer, catalogue, subscriptions, unix_time
) -> tuple[SignedEditionPointer, signing.InMemoryEditionSource]:
    known = subscriptions.get(signer.uri)
    pointer = signing.sign_edition(signer, catalogue.encode(), known and known.newest, unix_time)
    subscriptions.store_if_newer(pointer, catalogue)
    return pointer, signing.InMemoryEditionSource(catalogue.encode())


def signed(
    version: int, catalogue: Catalogue, secret: bytes = SECRET
) -> tuple[SignedEditionPointer, signing.InMemoryEditionSource]:
    return issue(CatalogueSigner.from_master_key(secret), catalogue, new_subscriptions(), version)


def as_publisher(seeder, signer=None):
    """Has a running seeder vouch for all that it seeds, by default with the key of `URI`."""
    signer = signer or CatalogueSigner.from_master_key(SECRET)
    seeder.machine.node.vouch_with(lambda seeding: signer.vouch_for_seeder(seeding.manifest.uri, seeding.key))
    return seeder


class Person:
    def __init__(self, world: World) -> None:
        self.world = world
        self.disk = MemoryDisk()
        self.subscriptions = new_subscriptions()
        self.machine = world.sim.machine(f"person{len(world.sim.machines)}", up=20 * MBIT, down=50 * MBIT)

    def start(self, begin):
        """Starts the node after a simulated power cut, so that only durable state is carried over."""

        def make(host, now):
            user = UserNode(host, self.world.network, now)
            self.role = begin(user, now)
            return user

        self.machine.kill()
        self.disk.cut_power(self.world.sim.random)
        self.machine.start(make)
        return self

    def announce(self, pointer: SignedEditionPointer, *shared: SharedPath):
        def begin(user, now):
            for shared_path in shared:
                user.start_seeding(shared_path, now)
            return CataloguePointerAnnouncer(user, pointer, now, findable.append)

        findable = []
        self.start(begin)
        self.world.sim.run_until(lambda: findable, 60)
        return self

    def subscribe(self):
        return self.start(lambda user, now: self._run(user, CatalogueSubscriber))

    def read(self):
        self.subscribe()
        self.world.sim.run_until(lambda: self.role.has_finished_updating(self.world.sim.now), 90)
        return self.subscriptions.get(URI)

    def mirror(self, **options):
        return self.start(lambda user, now: self.begin_mirror(user, **options))

    def begin_mirror(self, user, **options):
        return self._run(user, CatalogueMirror, **options)

    def _run(self, user, kind, **options):
        def report(event):
            user.host.events.append(event_to_json(event))

        role = kind(user, URI, self.subscriptions, HOME, report, disk=self.disk, **options)
        user.host.spawn(role.run())
        return role

    def has(self, original: Original) -> bool:
        return self.disk.contents(mirrored_copy_folder(original.uri, HOME) / original.name) == original.files


@pytest.fixture
def world():
    return World(1, ROUGH_WITHOUT_JITTER, relays=10)


def test_a_reader_takes_the_newest_edition_and_never_goes_back(world):
    old, new = signed(100, listing(MAPS)), signed(200, listing(MAPS, TALK))
    # An attacker announces the older edition, to hide a collection that the newer one lists.
    Person(world).announce(*old)
    reader = Person(world)
    assert reader.read().catalogue == listing(MAPS)

    publisher = Person(world).announce(*new)
    assert reader.read().catalogue == Person(world).read().catalogue == listing(MAPS, TALK)

    publisher.machine.kill()
    world.sim.run(120)
    assert reader.read().catalogue == listing(MAPS, TALK)
    assert reader.role.newest_on_ring.version == 100


@pytest.fixture
def mirror_that_is_behind(world):
    """A mirror has the first edition, and has heard of a second, which nobody seeds or announces any more."""
    publisher = Person(world).announce(*signed(100, listing()))
    mirror = Person(world).mirror()
    world.sim.run_until(lambda: mirror.machine.reported("mirrored"), 90)
    publisher.announce(signed(200, listing(TALK))[0])
    world.sim.run_until(lambda: not mirror.subscriptions.get(URI).has_newest_edition, 90)
    publisher.machine.kill()
    world.sim.run(240)
    return mirror


def test_a_new_reader_hears_of_an_edition_that_only_a_mirror_knows_of(world, mirror_that_is_behind):
    reader = Person(world).subscribe()
    world.sim.run(90)
    assert reader.subscriptions.get(URI).newest.version == 200


def test_a_new_reader_gets_the_edition_of_a_mirror_whose_publisher_has_gone(world, mirror_that_is_behind):
    reader = Person(world).subscribe()
    world.sim.run(90)
    assert reader.subscriptions.get(URI).catalogue == listing()
    assert not reader.subscriptions.get(URI).has_newest_edition
    assert reader.role.has_finished_updating(world.sim.now)
    assert "outdated" in reader.role.wait_reason


def test_a_restarted_mirror_and_a_new_one_pass_on_both_editions(world, mirror_that_is_behind):
    mirror_that_is_behind.machine.kill()
    world.sim.run(240)
    mirror_that_is_behind.mirror()
    second = Person(world).mirror()
    world.sim.run_until(lambda: second.role._subscriber.is_announced, 120)
    world.sim.run(10)
    assert second.role.darkness and not second.machine.reported("mirrored")
    mirror_that_is_behind.machine.kill()
    world.sim.run(240)
    known = Person(world).read()
    assert (known.version, known.newest.version) == (100, 200)


@pytest.mark.parametrize("is_key_replaced", [False, True])
def test_after_a_pointer_an_older_edition_is_outdated_and_a_replaced_key_is_void(world, is_key_replaced):
    old, (new, _) = signed(100, listing(MAPS)), signed(200, listing(TALK))
    if is_key_replaced:
        signer = CatalogueSigner.certify_working_key(SECRET, bytes(32), 0, 6000)
        new, _ = issue(signer, listing(TALK), new_subscriptions(), 200)
    publisher, reader = Person(world).announce(new), Person(world).subscribe()
    world.sim.run_until(lambda: reader.role.subscription, 60)
    publisher.machine.kill()
    Person(world).announce(*old)
    world.sim.run(120)
    reader.subscribe()
    world.sim.run(30)
    assert reader.role.newest_on_ring.version == 100
    assert not reader.role.has_finished_updating(world.sim.now)
    world.sim.run(60)
    known = reader.subscriptions.get(URI)
    assert (known.newest, known.catalogue) == (new, None if is_key_replaced else listing(MAPS))
    assert not known.has_newest_edition


def test_a_reader_makes_do_with_the_best_edition_on_offer_but_never_goes_back(world):
    first, second, lost = (signed(100 * n, listing(*LOST[:n])) for n in (1, 2, 3))
    Person(world).announce(*first)
    better = Person(world).announce(*second)
    Person(world).announce(lost[0])
    Person(world).announce(signed(400, listing(TALK))[0])
    reader = Person(world).subscribe()
    world.sim.run_until(lambda: reader.role.has_finished_updating(world.sim.now), 150)
    assert reader.subscriptions.get(URI).version == 200
    better.machine.kill()
    reader.subscribe()
    world.sim.run(120)
    assert reader.subscriptions.get(URI).version == 200


def test_an_edition_signed_by_another_key_is_ignored(world):
    forged, shared_path = signed(900, listing(TALK), bytes(32))
    Person(world).announce(
        SignedEditionPointer(URI.key, 900, forged.edition, forged.encode(), 900), shared_path
    )
    Person(world).announce(*signed(100, listing(MAPS)))
    reader = Person(world)
    assert reader.read().catalogue == listing(MAPS)
    assert reader.machine.host.drops["malformed announcement"]


def test_a_new_key_outranks_all_that_a_stolen_one_can_sign(world):
    stolen, new = (CatalogueSigner.certify_working_key(SECRET, bytes([n]) * 32, 0, 6000 * n) for n in (1, 2))
    latest = (1 << VERSION_TIMESTAMP_BITS) - 1
    forged, shared_path = issue(stolen, listing(TALK), new_subscriptions(), latest)
    Person(world).announce(forged, shared_path)
    usurping = SignedEditionPointer.sign(stolen.secret, new.lowest_edition_version + latest, forged.edition)
    record = usurping.encode()[:108] + stolen.deed
    Person(world).announce(
        SignedEditionPointer(URI.key, usurping.version, forged.edition, record, usurping.version)
    )
    reader = Person(world)
    assert reader.read().newest == forged
    with pytest.raises(StoreError, match="rekey"):
        issue(stolen, listing(MAPS), reader.subscriptions, 100)

    Person(world).announce(*issue(new, listing(MAPS), new_subscriptions(), 100))
    assert reader.read().catalogue == Person(world).read().catalogue == listing(MAPS)


@pytest.mark.parametrize("size", [1, PIECE_SIZE - 1, PIECE_SIZE, PIECE_SIZE + 1, 3 * PIECE_SIZE])
def test_an_edition_in_memory_is_the_collection_that_its_file_would_be(size):
    disk, document = MemoryDisk(), Random(size).randbytes(size)
    disk.put(HOME, {documents.CATALOGUE_FILE_NAME: document})
    on_disk, in_memory = (
        SharedPath.open(HOME / documents.CATALOGUE_FILE_NAME, disk=disk),
        signing.InMemoryEditionSource(document),
    )
    assert (in_memory.manifest.uri, in_memory.pieces()) == (on_disk.manifest.uri, on_disk.pieces())
    assert all(in_memory.read_piece(piece) == on_disk.read_piece(piece) for piece in on_disk.pieces())


def test_every_byte_of_a_deed_is_signed():
    signer = CatalogueSigner.decode(
        CatalogueSigner.certify_working_key(SECRET, bytes(32), 0, 1_800_000_000).encode()
    )
    record = signer.sign_pointer(signer.lowest_edition_version + 5, MAPS.uri).encode()
    assert len(record) == len(SignedEditionPointer.sign(SECRET, 5, MAPS.uri).encode())
    for at in range(108 + len(signer.deed)):
        with pytest.raises(Malformed):
            SignedEditionPointer.decode(URI, record[:at] + bytes([record[at] ^ 1]) + record[at + 1 :])


def test_a_mirror_follows_editions_and_stands_in_for_the_publisher(world):
    seeder = world.seeder(MAPS, TALK)
    publisher = Person(world).announce(*signed(100, listing(*LOST, MAPS)))
    mirror = Person(world).mirror()
    # The mirror must get this collection even though the first three have no seeder.
    world.sim.run_until(lambda: mirror.has(MAPS), 150)
    assert not mirror.machine.reported("mirrored")

    reviser = world.seeder(REVISED_MAPS)
    publisher.announce(*signed(200, listing(REVISED_MAPS, TALK)))
    world.sim.run_until(lambda: mirror.machine.reported("mirrored"), 150)
    assert all(map(mirror.has, (MAPS, REVISED_MAPS, TALK)))

    for gone in seeder, reviser, publisher:
        gone.machine.kill()
    mirror.mirror()
    world.sim.run(120)
    assert Person(world).read().catalogue == listing(REVISED_MAPS, TALK)
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.saved_at, 60)

    # A newer edition is announced but never arrives, and the mirror restarts meanwhile.
    publisher.announce(signed(300, listing())[0])
    world.sim.run_until(lambda: not mirror.subscriptions.get(URI).has_newest_edition, 60)
    mirror.mirror()
    reader = world.downloader(REVISED_MAPS)
    world.sim.run(90)
    assert not reader.saved_at
    mirror.subscriptions.serve_held_edition(URI, 200)
    world.sim.run_until(lambda: reader.saved_at, 90)


def test_a_mirror_starts_tasks_for_few_collections_at_a_time_and_reaches_them_all(world, monkeypatch):
    monkeypatch.setattr("lanternfish.client.tasks.catalogue_mirror.MAX_QUEUED_MIRROR_DOWNLOADS", 2)
    boxes = [Original.make(f"box {n}", [n + 1]) for n in range(4)]
    world.seeder(*boxes)
    Person(world).announce(*signed(100, listing(*LOST, *boxes)))
    mirror = Person(world).mirror()
    world.sim.run_until(lambda: len(mirror.role.started) == len(LOST), 90)
    assert [box.uri in mirror.role._keepers for box in boxes] == [True, True, False, False]
    world.sim.run_until(lambda: all(map(mirror.has, boxes)), 300)


def test_a_mirror_with_a_limit_keeps_one_edition_of_the_catalogue_and_counts_it(world):
    publisher, mirror = Person(world), Person(world).mirror(limit=100_000)
    for number in 1, 2, 3:
        catalogue = Catalogue("Harbour", str(number) * 50_000, ())
        publisher.announce(*signed(100 * number, catalogue))
        world.sim.run_until(lambda number=number: len(mirror.machine.reported("edition")) == number, 150)
    world.sim.run(10)
    stored = [content for path, content in mirror.disk.contents(HOME).items() if path.endswith(".json")]
    assert stored == [catalogue.encode()]
    assert "in 50% of the disk" in mirror.machine.reported("holdings")[-1]["message"]

    publisher.machine.kill()
    mirror.mirror(limit=100_000)
    world.sim.run(120)
    assert Person(world).read().catalogue == Catalogue("Harbour", "3" * MAX_NAME_CHARACTERS, ())


def test_a_mirror_fetches_and_stores_only_what_a_new_edition_has_changed(world):
    old, new = Original.make("tapes", [3_000_000, 5]), Original.make("tapes", [3_000_000, 6])
    world.seeder(old), world.seeder(new)
    publisher = Person(world).announce(*signed(100, listing(old)))
    mirror, received = Person(world).mirror(), []
    world.sim.run_until(lambda: mirror.machine.reported("mirrored"), 150)
    world.sim.run(1)
    mirror.mirror()
    world.sim.taps.append(lambda _, to, *rest: received.append(to == mirror.machine.address))
    publisher.announce(*signed(200, listing(new)))
    world.sim.run_until(lambda: mirror.has(new), 150)
    world.sim.run(1)
    assert mirror.has(old) and 0 < sum(received) * CHUNK_SIZE < 1_500_000
    large = (mirrored_copy_folder(one.uri, HOME) / "tapes" / next(iter(one.files)) for one in (old, new))
    assert mirror.disk.is_same_file(*large)


def test_a_mirror_keeps_the_pieces_of_an_edition_that_it_never_finished(world):
    old, new = Original.make("tapes", [3_000_000, 5]), Original.make("tapes", [3_000_000, 6])
    publisher, mirror, received = Person(world).announce(*signed(100, listing(old))), Person(world), []
    place = DownloadDestination(old.uri, mirrored_copy_folder(old.uri, HOME), disk=mirror.disk)
    origin = MemoryDisk()
    origin.put(HOME / old.name, old.files)
    source = SharedPath.open(HOME / old.name, disk=origin)
    place.open_piece_store(source.manifest).write_pieces({n: source.read_piece(n) for n in range(1, 11)})
    place.close()
    mirror.mirror()
    world.sim.run_until(lambda: mirror.machine.reported("edition"), 90)
    world.seeder(new)
    world.sim.taps.append(lambda _, to, *rest: received.append(to == mirror.machine.address))
    publisher.announce(*signed(200, listing(new)))
    world.sim.run_until(lambda: mirror.has(new), 150)
    assert sum(received) * CHUNK_SIZE < 2_000_000


@pytest.mark.parametrize("thin", ["line", "limit"])
def test_a_slow_mirror_waits_for_long_manifests(world, monkeypatch, thin):
    patience = 8
    monkeypatch.setattr("lanternfish.client.tasks.catalogue_mirror.MIRROR_STALL_TIMEOUT_S", patience)
    boxes = [Original.make(f"box {n}", [1] * 3000) for n in range(MAX_CONCURRENT_MIRROR_DOWNLOADS + 1)]
    world.seeder(*boxes)
    Person(world).announce(*signed(100, listing(*boxes)))
    mirror = Person(world).mirror()
    rate = boxes[0].uri.manifest_size / (2 * patience)
    if thin == "line":
        mirror.machine.down.rate = rate
    else:
        mirror.machine.node.set_rate_limits(None, rate / 4)
    world.sim.run_until(lambda: mirror.machine.reported("mirrored"), 900)
    assert all(map(mirror.has, boxes))
    assert len(mirror.machine.reported("manifest")) == len(boxes)


@pytest.mark.parametrize("content", [b"not JSON", b" " * 100_000 + listing(MAPS).encode()], ids=len)
def test_a_publisher_cannot_pass_off_junk_or_bulk_as_an_edition(world, monkeypatch, content):
    monkeypatch.setattr(subscribers, "MAX_CATALOGUE_BYTES", 50_000)
    disk = MemoryDisk()
    disk.put(HOME, {documents.CATALOGUE_FILE_NAME: content})
    shared_path = SharedPath.open(HOME / documents.CATALOGUE_FILE_NAME, disk=disk)
    Person(world).announce(SignedEditionPointer.sign(SECRET, 100, shared_path.manifest.uri), shared_path)
    reader = Person(world).subscribe()
    world.sim.run_until(lambda: reader.machine.reported("failed"), 60)
    assert reader.subscriptions.get(URI).catalogue is None


def test_an_edition_of_many_empty_files_is_refused_before_any_is_made(world):
    disk = MemoryDisk()
    disk.put(HOME / "litter", {f"{n}/empty": b"" for n in range(300)} | {"one": b"1"})
    litter = SharedPath.open(HOME / "litter", disk=disk)
    Person(world).announce(SignedEditionPointer.sign(SECRET, 100, litter.manifest.uri), litter)
    reader = Person(world).subscribe()
    world.sim.run_until(lambda: reader.machine.reported("failed"), 60)
    assert "not a catalogue" in reader.role.refusal
    assert not reader.disk.contents(HOME)


def test_the_largest_editions_manifest_is_accepted():
    largest = signing.InMemoryEditionSource(bytes(documents.MAX_CATALOGUE_BYTES))
    assert largest.manifest.uri.manifest_size <= documents.MAX_EDITION_MANIFEST_BYTES


def test_a_new_edition_is_made_only_by_a_change_and_outranks_the_last_whatever_the_clock_says():
    subscriptions = new_subscriptions()
    editions = [(listing(MAPS), 100), (listing(MAPS), 200), (listing(TALK), 50), (listing(MAPS), 300)]
    versions = [
        issue(CatalogueSigner.from_master_key(SECRET), each, subscriptions, time)[0].version
        for each, time in editions
    ]
    assert versions == [100, 100, 101, 300]


def test_a_slower_command_cannot_undo_a_faster_one():
    subscriptions = new_subscriptions()
    for version, catalogue in (200, listing(TALK)), (100, listing(MAPS)):
        pointer, _ = signed(version, catalogue)
        subscriptions.store_if_newer(pointer)
        subscriptions.store_if_newer(pointer, catalogue)
    assert subscriptions.get(URI).newest.version == 200
    assert subscriptions.get(URI).catalogue == listing(TALK)


def test_every_byte_of_a_pointer_is_signed_and_its_fields_are_bounded():
    record = SignedEditionPointer.sign(SECRET, 100, MAPS.uri).encode()
    assert SignedEditionPointer.decode(URI, record).edition == MAPS.uri
    flipped = [record[:at] + bytes([record[at] ^ 1]) + record[at + 1 :] for at in range(108)]
    wild = (
        SignedEditionPointer.sign(SECRET, MAX_EDITION_VERSION + 1, MAPS.uri),
        SignedEditionPointer.sign(SECRET, 1, ShareUri(bytes(32), 0)),
    )
    for bad in *flipped, record[:107], *(pointer.encode() for pointer in wild):
        with pytest.raises(Malformed):
            SignedEditionPointer.decode(URI, bad)


@pytest.mark.parametrize(
    "document",
    [
        b"\xff",
        b'{"title": "\xff", "publisher": "", "collections": []}',
        b'{"more": ' + b"[" * 100_000,
        listing(MAPS).encode().replace(b"lanternfish:", b"https://"),
        listing(MAPS).encode().replace(b'"bytes": 1', b'"bytes": -1'),
    ],
    ids=len,
)
def test_a_malformed_document_is_refused(document):
    with pytest.raises(Malformed):
        Catalogue.decode(document)


def test_the_vectors_in_the_protocol_document():
    document = "".join((Path(__file__).parents[2] / "docs/protocol.md").read_text().split())
    pointer = SignedEditionPointer.sign(SECRET, 1_800_000_000, ShareUri(bytes(32), 100))
    for vector in (
        str(URI),
        URI.fingerprint,
        URI.announcement_uri.info_hash.hex(),
        pointer.encode()[:108].hex(),
    ):
        assert vector in document
    assert CatalogueSigner.certify_working_key(SECRET, bytes(32), 0, 1_800_000_000).deed.hex() in document
