"""Defects that earlier releases had, as patches to today's code. The model must find each of them.

Each comes with the shortest run that shows it, so that CI can check the patch without searching.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from unittest.mock import call, patch

from msgspec.structs import replace

from lanternfish.archive import repair_plan
from lanternfish.archive.copies import MirrorFolder
from lanternfish.archive.inventory import Inventory
from lanternfish.client.tasks import fixity_check
from lanternfish.client.tasks.catalogue_mirror import CatalogueMirror
from lanternfish.client.tasks.claiming import DestinationClaimer
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.library import first_withdrawal, library, path_rules, stated_rules
from lanternfish.library.database import Database
from lanternfish.library.gate import CopiedCollection, Edition, Gate
from lanternfish.library.library import Library
from lanternfish.library.records import hashed_record_key
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest
from lanternfish.node.user import UserNode
from lanternfish.store import DownloadDestination, LocalDisk, PieceStore, pieces
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.place import Place
from lanternfish.store.update import EditionUpdate
from lanternfish.swarm.upload import Seeding, read_through
from tests.model.mirroring import AMPLE, TOO_SMALL
from tests.model.sharing import COMPLETED
from tests.promises.bugs import around


@dataclass(frozen=True)
class Bug:
    """A planted bug. `steps` are calls of the scene's rules, and must end in the `complaint`."""

    scene: str
    complaint: str
    steps: tuple
    patches: Callable[[], list]

    @contextlib.contextmanager
    def plant(self):
        with contextlib.ExitStack() as stack:
            for one in self.patches():
                stack.enter_context(one)
            yield


BUGS: dict[str, Bug] = {}


def bug(scene: str, complaint: str, *steps: tuple):
    def register(patches):
        BUGS[patches.__name__] = Bug(scene, complaint, steps, patches)

    return register


def at_each_start(change):
    """Lets `change` alter a draft of the choices whenever a daemon starts."""

    def start(real, self, *arguments, **options):
        real(self, *arguments, **options)
        with self.database.transaction() as draft:
            change(draft)

    return around(Library, "__init__", start)


# Files are destroyed.


@bug(
    "reading",
    "a file is lost",
    call.get(which=0, only=None, fault=None),
    call.an_edition_appears("twins", which=0),
    call.update(which=0, only=None, fault=None),
)
def update_erases_earlier_edition():
    """An earlier file is deleted if the new edition has one with the same root, whatever its size."""

    def sort_out(real, update, earlier, in_view):
        roots = {file.root for file in update._manifest.files}
        for index, file in enumerate(earlier.manifest.files):
            if file.root in roots and file not in update._manifest.files:
                earlier.path_of(index).unlink(missing_ok=True)
        real(update, earlier, in_view)

    return [around(EditionUpdate, "_merge_earlier_edition", sort_out)]


@bug(
    "mirroring",
    "a file is lost",
    call.mirror("harbour", disk=AMPLE, fault=None),
    call.mirror("union", disk=None, fault=None),
    call.a_publisher_leaves_or_returns(which=0),
    call.a_publisher_leaves_or_returns(which=1),
    call.mirror("harbour", disk=TOO_SMALL, fault=None),
    call.wait(20),
)
def mirror_is_its_own_witness():
    """A mirror ignores the other mirror in its folder, and takes that one's seeding for a second copy."""
    withdraw = MirrorFolder.mark_for_deletion

    def own_marks(real, copies):
        marks = real(copies).items()
        return {place: [one for one in paths if one.name.startswith(copies.name)] for place, paths in marks}

    def erase(real, copies, uri):
        withdraw(copies, uri)
        real(copies, uri)

    return [
        patch.object(CatalogueMirror, "is_publishers_seeder", lambda *_: True),
        patch.object(Seeding, "_converse", lambda seeding, conversation: seeding.converse(conversation)),
        around(MirrorFolder, "_marks_by_place", own_marks),
        patch.object(
            MirrorFolder,
            "mark_for_deletion",
            lambda copies, uri: copies._manifest(copies.folder_of_copy(uri)),
        ),
        around(MirrorFolder, "delete_marked_copy", erase),
        patch.object(UserNode, "_is_own_key", lambda *_: False),
    ]


@bug(
    "mirroring",
    "a file is lost",
    call.mirror("harbour", disk=AMPLE, fault=None),
    call.a_publisher_loses_a_file(which=0, rot=False),
    call.mirror("harbour", disk=TOO_SMALL, fault=None),
    call.wait(20),
)
def mirror_deletes_last_whole_copy():
    """A publisher tells a mirror that its pieces are intact, without having read them."""
    return [patch.object(read_through, "_read", lambda source, pieces: [b""] * len(pieces))]


@bug(
    "sharing",
    "without asking",
    call.share("voices", exclude=None, hidden=None, fault=None),
    call.change_a_file("voices", which=1, how="rewrite"),
    call.verify("voices", terms={"restore": "as planned"}, fault=None),
)
def repair_reverts_an_edit():
    """Every difference is taken for rot."""
    return [patch.object(repair_plan, "files_possibly_edited_by_user", lambda *_: [])]


@bug(
    "sharing",
    "without asking",
    call.share("voices", exclude=None, hidden=None, fault=None),
    call.change_a_file("voices", which=1, how="rot"),
    call.verify("voices", terms={}, fault=None),
)
def own_files_are_repaired_unasked():
    """A person's own folder is treated like a download."""
    return [patch.object(fixity_check, "is_rot_in_download", lambda found, _: [True] * len(found))]


# Private files are published.


@bug(
    "reading",
    "was undone without asking",
    call.get(which=0, only=None, fault=None),
    call.work_in_the_download(which=0, how="same size"),
    call.get(which=0, only=None, fault=None),
)
def download_reverts_an_edit_of_the_same_size():
    return [patch.object(ModificationTimes, "may_be_edited", lambda *_: False)]


@bug("sharing", "a file is leaked", call.share("voices", exclude=[COMPLETED], hidden=None, fault=None))
def exclude_matches_nothing():
    """A pattern is taken as it was typed, even if it is an absolute path."""
    return [
        patch.object(
            stated_rules, "resolve_exclusions", lambda roots, typed, **_: dict.fromkeys(roots, tuple(typed))
        )
    ]


@bug(
    "sharing",
    "a choice is lost|leaked",
    call.share("voices", exclude=["*.tmp"], hidden=None, fault=None),
    call.publish({"voices": ["*.tmp", "informants.csv"]}, fault=None),
    call.kill(),
)
def exclusion_undone_by_restart():
    """A share's own copy of its exclusions overwrites later ones."""

    def restore_old_rules(draft):
        for transfer in draft.transfers.values():
            if (
                isinstance(request := transfer.request, ShareRequest)
                and request.exclude
                and not transfer.has_pending_request
            ):
                key = hashed_record_key(transfer.roots[request.path])
                if path := draft.paths.get(key):
                    draft.paths[key] = replace(
                        path,
                        rules=request.selection_rules.applied_on_top_of(
                            path.rules or request.selection_rules
                        ),
                    )

    return [at_each_start(restore_old_rules)]


@bug(
    "sharing",
    "a choice is lost|leaked",
    call.share("voices", exclude=None, hidden=None, fault=None),
    call.share("voices", exclude=["informants.csv"], hidden=None, fault=0),
)
def exclusion_lost_in_crash():
    """New exclusions become durable only once the folder has been hashed."""
    earlier = {}

    def propose(real, database, draft, id, root, asked):
        earlier[hashed_record_key(root)] = draft.paths.get(hashed_record_key(root))
        real(database, draft, id, root, asked)

    def forget_proposals(draft):
        for key, path in draft.paths.items():
            if path.proposal and earlier.get(key):
                draft.paths[key] = earlier[key]

    return [
        patch.object(first_withdrawal, "_withdraw_files", lambda *_: []),
        around(path_rules, "_propose", propose),
        at_each_start(forget_proposals),
    ]


@bug(
    "sharing",
    "leaked",
    call.share("voices", exclude=["informants.csv"], hidden=None, fault=None),
    call.damage_the_database("voices", really=1, where=0, aimed=True),
    call.share("voices", exclude=None, hidden=None, fault=None),
)
def exclusion_forgotten_silently():
    """A damaged record of exclusions is treated as no record."""
    return [
        patch.object(Database, "were_exclusions_lost", False),
        patch.object(library.LibrarySnapshot, "has_excluded", False),
        patch("lanternfish.library.rollback.RecordFiles.load", lambda _: []),
    ]


@bug(
    "confirming",
    "leaked unconfirmed",
    call.share_a_folder("voices", pattern="*.csv", answer="confirm", fault=None),
    call.put_a_file(which=4, how="rename", folder="voices", name="2027.txt"),
    call.share_a_folder("voices", pattern=None, answer="decline", fault=None),
)
def renamed_file_goes_out_unasked():
    """Nobody is asked about new files."""
    return [patch.object(library.LibrarySnapshot, "has_excluded", False)]


@bug(
    "confirming",
    "withdrawn content is leaked",
    call.share_a_folder("voices", pattern=None, answer="confirm", fault=None),
    call.mirror_a_partner_who_has_a_copy(),
    call.share_a_folder("voices", pattern="*.csv", answer="confirm", fault=None),
)
def own_mirror_serves_excluded_file():
    """Withdrawn content is not looked for."""
    return [patch.object(library.LibrarySnapshot, "withdrawn_contents", frozenset())]


# Published links die.


@bug(
    "sharing",
    "a link is dead",
    call.publish({"voices": None}, fault=None),
    call.publish_an_invalid_bag("voices", fault=None),
)
def refused_publish_takes_archive_down():
    """A request to publish replaces the signed edition before its paths have been read."""

    def asked_again(real, *arguments):
        transfer, round = real(*arguments)
        is_publication = isinstance(transfer.request, PublishCatalogueRequest)
        return (replace(transfer, answered=0) if is_publication else transfer), round

    return [around(library, "asked_again", asked_again)]


@bug(
    "sharing",
    "a link is dead",
    call.share("voices", exclude=None, hidden=None, fault=None),
    call.publish({"voices": None}, fault=None),
    call.remove(which=1, discard=False, fault=None),
)
def removed_share_kills_catalogue_link():
    """Removing a share forgets all the links of its folder."""

    def remove(real, self, draft, id, *arguments):
        transfer = draft.transfers[id]
        real(self, draft, id, *arguments)
        for key in map(
            hashed_record_key, transfer.roots.values() if isinstance(transfer.request, ShareRequest) else ()
        ):
            draft.paths[key] = replace(draft.paths[key], links=())

    return [around(Library, "_remove", remove)]


# A second process, and a home that is restored.

FIRST_EDITION = call.a_second_process_gets(0, only=False, killed_at=None)


@bug(
    "competing",
    "unasked",
    FIRST_EDITION,
    call.the_seeder_leaves_or_returns(),
    call.the_daemon_is_asked(1, only=False, seconds=0),
    call.a_second_process_gets(2, only=False, killed_at=None),
    call.the_home_is_backed_up(),
    call.the_seeder_leaves_or_returns(),
    call.time_passes(20),
)
def waiting_update_undoes_later_edition():
    """An update decides which edition it replaces each time that it starts."""
    return [patch.object(DestinationClaimer, "_edition_to_replace", lambda _: None)]


@bug(
    "competing",
    "progress has fallen",
    call.the_daemon_is_asked(0, only=False, seconds=0),
    call.the_home_is_backed_up(),
    call.time_passes(20),
    call.the_seeder_leaves_or_returns(),
    call.the_home_is_restored(0),
)
def old_home_reports_stale_progress():
    """A daemon lists the figures in its home until a download has opened its store."""
    return [patch.object(DownloadTask, "read_progress_from_ledger", lambda _: None)]


@bug("competing", "absent", FIRST_EDITION, call.a_second_process_gets(1, only=False, killed_at=5))
def killed_update_hides_saved_copy():
    """Two renames replace an edition, even on a disk that can exchange names."""
    return [patch.object(LocalDisk, "exchange", lambda *_: False)]


@bug(
    "competing",
    "an addition has left|holds other data|does not find",
    FIRST_EDITION,
    call.notes_are_written(),
    call.a_second_process_gets(1, only=False, killed_at=7),
    call.verify(),
)
def killed_update_strands_added_files():
    """Nobody finishes what a killed update had begun."""
    return [
        around(Place, "_recover", lambda _, place: place._delete(place._swap_journal)),
        patch("lanternfish.store.place.unjournaled_updates", lambda *_: ()),
    ]


@bug(
    "competing",
    "saved files have left",
    FIRST_EDITION,
    call.a_second_process_gets(1, only=True, killed_at=1),
    call.a_second_process_gets(1, only=True, killed_at=None),
)
def killed_update_drops_saved_files():
    """An update that starts again does not know what it inherits."""

    def inherited(real, destination, *arguments):
        return real(destination, *arguments) if destination._fresh else []

    return [
        around(DownloadDestination, "_inherited_files", inherited),
        patch.object(EditionUpdate, "require_replaceable", lambda *_: None),
    ]


@bug("competing", "saved files have left", FIRST_EDITION, call.the_proofs_rot(), FIRST_EDITION)
def rotten_proof_removes_intact_file():
    """A piece whose stored proof is wrong is taken for damaged."""
    return [patch.object(PieceStore, "_rebuild_proofs", lambda *_: ())]


# Wrong answers.


@bug(
    "reading",
    "replaced without an update",
    call.get(which=0, only=None, fault=None),
    call.an_edition_appears("rewrite", which=1),
    call.an_edition_appears("rewrite", which=1),
    call.abandon_an_update(which=1, jobs=7),
    call.update(which=0, only=None, fault=None),
    call.get(which=1, only=None, fault=None),
)
def abandoned_update_undoes_later():
    """An update's marker lets it replace any edition, for ever."""
    resume = EditionUpdate.resume
    return [
        patch.object(EditionUpdate, "_may_replace", lambda *_: True),
        patch.object(EditionUpdate, "resume", lambda *arguments, wanted: resume(*arguments, wanted=True)),
    ]


@bug(
    "sharing",
    "intact, although",
    call.share("voices", exclude=None, hidden=None, fault=None),
    call.verify("voices", terms={}, fault=None),
    call.add_a_file("voices", "tape2.wav"),
    call.share("voices", exclude=None, hidden=None, fault=None),
    call.change_a_file("voices", which=5, how="rot"),
    call.verify("voices", terms={}, fault=None),
)
def verify_ignores_later_files():
    """After the first check, the files that have been published since are not looked at."""

    def with_link(real, inventory, *arguments):
        return inventory if inventory.is_checked else real(inventory, *arguments)

    return [
        around(Inventory, "with_link", with_link),
        patch.object(fixity_check, "corrupted_added_files", lambda *_: []),
    ]


@bug("reading", "a partial copy is shown as saved", call.get(which=0, only=0, fault=None))
def partial_copy_is_shown_as_saved():
    """A download of some files does not say that there are others."""
    return [
        patch.object(pieces, "partial_copy_size", lambda *_: None),
        patch("lanternfish.client.tasks.stored_download.partial_copy_size", lambda *_: None),
    ]


@bug("visiting", "visitors get {'papers'}", call.mirror(), call.exclude_from_the_mirrors_copy("papers"))
def gateway_overlooks_mirrors_copies():
    """A file that is excluded from a mirror's copy goes on reaching visitors."""
    return [_gate_that_lets_visitors_have(CopiedCollection)]


@bug("visiting", "a collection is leaked", call.open_a_lasting_link("papers"))
def gateway_offers_every_catalogue():
    """A catalogue that was merely cited is offered to visitors."""
    return [_gate_that_lets_visitors_have(Edition)]


def _gate_that_lets_visitors_have(kind):
    def why_withheld(real, gate, item, audience="peers"):
        return None if audience == "visitors" and isinstance(item, kind) else real(gate, item, audience)

    return around(Gate, "why_withheld", why_withheld)
