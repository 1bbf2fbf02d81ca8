"""The `catalogue` commands for the home's own catalogue and its key."""

import os
import re
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from lanternfish.cli.consent import ask_for_first_backup, perform_with_consent
from lanternfish.cli.named_paths import WatchedPath, watched
from lanternfish.cli.options import (
    CommonOptions,
    common,
    limits,
    moved,
    refuse_expanded_wildcards,
    rules,
)
from lanternfish.cli.output import (
    EventPrinter,
    describe_size,
    describe_time,
    print_event_json,
    print_json,
    print_notice,
    print_result,
)
from lanternfish.cli.work import (
    connect_on_any_network,
    is_attended,
    withdrawing_first,
)
from lanternfish.host import Event
from lanternfish.manifest import shown
from lanternfish.runtime import Refused

if TYPE_CHECKING:
    from lanternfish.client.limits import Limits
    from lanternfish.library.requests import (
        CollectionDescription,
        Moves,
        RequestWithExclusionRules,
    )


@click.command()
# Click is not asked to check these paths, because a missing or hung disk must not hold up an exclusion.
@click.argument("paths", metavar="[PATH]...", nargs=-1, type=watched)
@click.option(
    "--subfolders", metavar="FOLDER", multiple=True, help="List each subfolder of FOLDER. Repeatable."
)
@click.option("--keep", is_flag=True, help="Also list every collection of the last edition.")
@click.option(
    "--without",
    metavar="PATH",
    type=watched,
    multiple=True,
    help="Take down or leave out a folder. Repeatable.",
)
@click.option("--title", help="The catalogue's title. Needed the first time only.")
@click.option("--publisher", help="The publisher's name to show to readers. Remembered.")
# `--public` shortens the path: relays send 3.7 bytes for each byte served, instead of 6.3
# (journal/cheaper-bytes.md). It is off because it gives up the publisher's anonymity. Turn it on for an
# archive whose address need not be secret.
@click.option("--public", is_flag=True, help="Faster, but does not hide this machine's address.")
@click.option(
    "--describe",
    type=(WatchedPath(), str),
    multiple=True,
    metavar="PATH TEXT",
    help="A collection's description. Remembered. Repeatable.",
)
@click.option(
    "--set",
    "elements",
    type=(WatchedPath(), str, str),
    multiple=True,
    metavar="PATH FIELD TEXT",
    help="A field of a collection or of a file in one, such as title, creator, date, rights or cover."
    " Remembered. Repeatable.",
)
@click.option(
    "--csv",
    type=WatchedPath(readable=False),
    metavar="FILE",
    help="Descriptions, with a row for each collection. Remembered.",
)
@click.option(
    "--allow-edition",
    metavar="LINK",
    multiple=True,
    help="Let mirrors keep serving this older link. Remembered.",
)
@click.option("--end-edition", metavar="LINK", multiple=True, help="Undo an --allow-edition.")
@click.option(
    "--cite-as",
    type=(WatchedPath(), str),
    multiple=True,
    metavar="PATH NAME",
    help="The name in a collection's lasting link, which a renaming does not change. Remembered.",
)
@click.option("--preview", is_flag=True, help="Only show how this edition would differ from the last.")
# Without the question, a forgotten `--keep` would withdraw a whole archive (journal/unchanged-paths.md).
@click.option("--yes", is_flag=True, help="Do not ask before withdrawing collections that are not named.")
@moved
@rules
@common
@limits
def publish(
    common: CommonOptions,
    paths: tuple[str, ...],
    subfolders: tuple[str, ...],
    keep: bool,
    without: tuple[str, ...],
    title: str | None,
    publisher: str | None,
    public: bool,
    describe: tuple[tuple[str, str], ...],
    elements: tuple[tuple[str, str, str], ...],
    csv: str | None,
    allow_edition: tuple[str, ...],
    end_edition: tuple[str, ...],
    cite_as: tuple[tuple[str, str], ...],
    preview: bool,
    yes: bool,
    moved: "Moves",
    rules: "RequestWithExclusionRules",
    confirm: str | None,
    add: tuple[str, ...],
    all_new_files: bool,
    limits: "Limits",
) -> None:
    """Share each PATH, and list them all in your catalogue. Run it again to publish a new edition."""
    from msgspec.structs import asdict, replace

    from lanternfish.library.keys import describe_catalogue_key
    from lanternfish.library.library import Library
    from lanternfish.library.publication import interpret_publication, skipped_subfolders
    from lanternfish.library.requests import PublishCatalogueRequest
    from lanternfish.library.spreadsheets import decode_spreadsheet
    from lanternfish.library.validation import errors_as_refusals

    if not (paths or subfolders or keep):
        raise click.UsageError("Say what to list: give a PATH, --subfolders FOLDER or --keep.")
    printer, library = EventPrinter(), Library(common.home)

    def print_event(event: Event, now: float) -> None:
        if event["event"] == "published":
            print_notice(
                f"Published the edition of {describe_time(event['edition'])},"
                f" with the fingerprint {event['signer']}."
            )
            print_notice("This link stays the same from one edition to the next.")
            if (key := describe_catalogue_key(library.database)) and key["needs_backup"]:
                print_notice(
                    "Give out that fingerprint with the link, so that readers can tell that it is yours."
                )
                print_notice(
                    "Without the catalogue's secret key you could never update it. To copy the key,"
                    " run: lanternfish catalogue backup FOLDER"
                )
            print_result(event["link"])
        elif event["event"] != "sharing":
            printer(event, now)

    typed = PublishCatalogueRequest(
        paths=[*map(os.path.abspath, paths)],
        title=title and _signable(title),
        publisher=publisher and _signable(publisher),
        public=public,
        confirm=confirm,
        all_new_files=all_new_files,
        unattended=not is_attended(common),
        allow_editions=[*allow_edition],
        end_editions=[*end_edition],
        add=tuple(map(os.path.abspath, add)),
        drop_unnamed=yes,
        lasting_names={os.path.abspath(path): name for path, name in cite_as},
        keep=keep,
        moved=moved,
        subfolders=[*map(os.path.abspath, subfolders)],
        without=[*map(os.path.abspath, without)],
        **asdict(rules),
    )
    library = library.after_moves_of(typed) if preview else library
    excluding = [] if preview else [typed]
    with withdrawing_first(common, library, excluding, (*paths, *subfolders)) as code, errors_as_refusals():
        # These are read only now, since an exclusion must take effect even if they are refused.
        described = ((path, "description", text) for path, text in describe)
        typed = replace(typed, descriptions=_descriptions([*described, *elements]))
        if csv is not None:
            sheet = click.File("rb").convert(csv, None, click.get_current_context())
            typed = replace(typed, csv=decode_spreadsheet(sheet.read(), csv))
        choices = library.snapshot_with_daemon_transfers()
        wanted = interpret_publication(
            library.database, typed, choices=choices, cwd=Path.cwd(), must_exist=not preview
        )
        refuse_expanded_wildcards(paths, wanted.paths)
        skipped = skipped_subfolders(typed.subfolders, wanted.paths)
        for kind, why in ("skipped", "as hidden or system folders"), ("left_out", "as you have asked"):
            if skipped[kind]:
                print_notice(f"Left out {why}: {', '.join(skipped[kind])}. Name one to list it.")
    wanted = replace(wanted, confirm=confirm or code)
    if preview:
        from lanternfish.daemon.edition_preview import preview_edition

        (print_json if common.json else _show_changes)(preview_edition(library, wanted) | skipped)
    else:
        if is_attended(common):
            ask_for_first_backup(library.database, wanted.paths)
        perform_with_consent(
            common, "publish", [wanted], limits, print_event_json if common.json else print_event
        )


def _signable(text: str) -> str:
    """Replaces control characters, and bytes that were no text. Every other character is the user's."""
    return re.sub(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]", "\N{REPLACEMENT CHARACTER}", text)


def _descriptions(elements: Sequence[tuple[str, str, str]]) -> "dict[str, str | CollectionDescription]":
    from lanternfish.library.requests import CollectionDescription

    stated: dict[str, dict[str, Any]] = {}
    for path, name, text in elements:
        if name not in CollectionDescription.__struct_fields__:
            known = ", ".join(CollectionDescription.__struct_fields__)
            raise click.BadParameter(
                f"there is no field {name!r}. The fields are {known}", param_hint="'--set'"
            )
        fields = stated.setdefault(os.path.abspath(path), {})
        if name == "subject":
            fields[name] = (
                *fields.get(name, ()),
                *filter(None, map(str.strip, _signable(text).split(";"))),
            )
        else:
            fields[name] = re.sub(r"[^\r\n\t]+", lambda run: _signable(run[0]), text)
    return {path: CollectionDescription(**fields) for path, fields in stated.items()}


def _show_changes(preview: dict[str, Any]) -> None:
    for one in (one for one in preview["collections"] if one["status"] != "unchanged"):
        files = {what: one[what] for what in ("added", "edited", "deleted", "damaged")}
        files |= {"deleted": one["deleted"] - one["withdrawn"], "excluded": one["withdrawn"]}
        details = [f"{count:,} {what}" for what, count in files.items() if count]
        if one["status"] == "new":
            details = [describe_size(one["files"], one["bytes"])]
        if one["moved_from"]:
            details.append(f"was {shown(one['moved_from'])}")
        details += ["new description"] * one["described"]
        if one["former_lasting_name"]:
            details.append(f"no longer cited as {one['former_lasting_name']}")
        if one["lasting_name"] not in (None, one["name"]):
            details.append(f"cited as {one['lasting_name']}")
        print_result(f"{one['status']:9}{one['name']}" + f" ({', '.join(details)})" * bool(details))
        for field in one["fields"]:
            others = {"allowed_editions": "changed", "file_descriptions": f"{one['described_files']:,}"}
            value = (one["about"] | {"cover": one["cover"]} | others).get(field)
            text = "; ".join(value) if isinstance(value, tuple) else value or "none"
            print_result(f"{'':9}{field.replace('_', ' ')}: {shown(' '.join(text.split()))}")
        if one["trouble"]:
            print_result(f"{'':9}{one['trouble']}")
    if question := preview["damage_question"]:
        print_result(f"{question['text']} If you made these changes, add --confirm {question['code']}")
    if question := preview["question"]:
        for line in *question["lines"], *question["hints"], f"To go ahead, add --confirm {question['code']}":
            print_result(line)
    counts = ", ".join(f"{count:,} {status}" for status, count in preview["counts"].items())
    print_notice(f"Collections: {counts}. Nothing has been published yet.")


@click.command()
@common
def export(common: CommonOptions) -> None:
    """Print your catalogue as CSV: its descriptions and links, and how much of each has been served."""
    from lanternfish.daemon.api import ExportDescriptions

    with connect_on_any_network(common, "catalogue") as node:
        text = node.send_request(ExportDescriptions())
    print_json({"csv": text}) if common.json else click.echo(text.encode(), nl=False)


@click.command()
@click.argument("folder", type=WatchedPath(exists=True, file_okay=False))
@common
def backup(common: CommonOptions, folder: str) -> None:
    """Copy the catalogue's secret key into FOLDER, ideally on a disk that you can lock away."""
    from lanternfish.library.requests import BackUpCatalogueKey

    with connect_on_any_network(common, "catalogue") as node:
        key = node.send_request(BackUpCatalogueKey(os.path.abspath(folder)))
    if common.json:
        print_json(key)
    else:
        print_result(f"The key of {key['fingerprint']} has been copied to {key['backup']}. Keep it secret.")


@click.command()
@click.argument("lasting", metavar="FILE", type=WatchedPath(dir_okay=False, path_type=Path))
@click.option("--trust-clock", is_flag=True, help="Date the key by this clock, whatever the network says.")
@common
def rekey(common: CommonOptions, lasting: Path, trust_clock: bool) -> None:
    """Replace the key that signs editions, and keep the catalogue's link.

    FILE holds the catalogue's master key, and belongs on a disk that you can lock away. The first time, the
    master key is moved there from the home. The command takes up to a minute.
    """
    from lanternfish.cli.doctor import why_clock_is_doubted
    from lanternfish.library.database import Database
    from lanternfish.library.keys import load_or_create_signer, rotate_working_key
    from lanternfish.library.subscriptions import SubscriptionTable

    if not trust_clock and (doubt := why_clock_is_doubted(common)):
        raise Refused(
            f"This computer's clock {doubt}. Keys are ranked by their dates, so a wrong one may revoke"
            " nothing, or be hard to revoke. Set the clock, or add --trust-clock if it is right."
        )
    # Keys are ranked by the minute in which they were made, and another computer may have made one in this.
    next_minute = (time.time() // 60 + 1) * 60

    def wait() -> None:
        seconds = min(60, max(0, next_minute - time.time()))
        if not common.json:
            print_notice(f"Waiting {seconds:.0f} s, so that the new key outranks any dated this minute.")
        time.sleep(seconds)

    with common.home.lock_role("catalogue"):
        subscriptions = SubscriptionTable(Database(common.home))
        link = rotate_working_key(common.home, lasting, subscriptions, next_minute, wait)
        dated = load_or_create_signer(common.home).generation * 60
    if common.json:
        print_json({"event": "rekeyed", "link": str(link), "signer": link.fingerprint, "time": dated})
    else:
        print_notice(
            f"This home has a new key for {link.fingerprint}. Lock {lasting} away, with a copy elsewhere."
        )
        print_notice(
            "Now publish again. Readers who have seen the new edition will reject any key that is dated"
            f" before {describe_time(dated)}. If one was made by a clock that showed that time or later, run"
            " `lanternfish catalogue rekey` again once this clock has passed it."
        )


COMMANDS = publish, export, backup, rekey
