"""What a founder can ask of a running directory: its relays, and bans. docs/api.md describes the methods.

The founder's own bans are also kept, with their reasons, in a text file that can be read and handed on.
"""

import logging
import re
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import msgspec

from lanternfish.directory.addresses import format_address
from lanternfish.directory.authority.ban_lists import MAX_BANS, Ban, format_ban, parse_ban
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.relays import relay_id
from lanternfish.node.authority import AuthorityNode
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.home import BANS_FILE_NAME
from lanternfish.system.text import decode_text

log = logging.getLogger(__name__)

MAX_REASON_CHARACTERS = 200
# A request waits for the other directories for less time than its sender waits for the answer.
CATCHING_UP_PATIENCE_S, COLLEAGUES_PATIENCE_S = 20, 25
COLLEAGUES_POLL_INTERVAL_S = 0.02

SET_ASIDE_MARK = "# not in force: "
SET_ASIDE_WARNING = (
    f"{BANS_FILE_NAME} was older than this directory's own record, by which some of its bans may have been"
    " lifted. Those are now marked as not in force. Ban them again if you want them."
)

OwnBans = dict[Ban, str]  # Each with the founder's reason.


class BansFile(NamedTuple):
    """What the home's file says."""

    bans: OwnBans
    version: int = 0  # That of the signed bans from which it was written, or 0 if a person has written it.
    set_aside: OwnBans = {}  # noqa: RUF012  # The lines of an older file that were not taken over.


class _Change(msgspec.Struct, forbid_unknown_fields=True):
    targets: list[str]
    reason: str = ""


def read_bans_file(home: Home) -> BansFile:
    """Raises Refused for a line that is not understood."""
    path, bans, set_aside = home.path / BANS_FILE_NAME, OwnBans(), OwnBans()
    try:
        text = decode_text(path.read_bytes(), str(path))
    except FileNotFoundError:
        return BansFile(bans)
    except ValueError as error:
        raise Refused(f"{error}, or restore it from a backup.") from None
    for number, line in enumerate(text.splitlines(), 1):
        target, _, reason = map(str.strip, line.removeprefix(SET_ASIDE_MARK).partition("#"))
        try:
            if target:
                (set_aside if line.startswith(SET_ASIDE_MARK) else bans)[parse_ban(target)] = reason
        except ValueError as error:
            raise Refused(f"Line {number} of {path}: {error}.") from None
    if len(bans) > MAX_BANS:
        raise Refused(f"{path} has more than {MAX_BANS} bans. Remove some, or ban whole subnets.")
    version = re.search(r"^\s*# version ([0-9]{1,15})\s*$", text, re.MULTILINE)
    return BansFile(bans, int(version[1]) if version else 0, set_aside)


class Governor:
    """Answers on the control socket's threads. `on_loop` runs a function of the time on the node's loop."""

    def __init__(
        self, home: Home, node: AuthorityNode, on_loop: Callable[[Callable[[float], Any]], Any], now: float
    ) -> None:
        self._home = home
        self._host = node.host
        self._authority = node.authority
        self._on_loop = on_loop
        self._file = read_bans_file(home)
        self._changing = threading.Lock()
        self._is_caught_up = threading.Event()
        node.authority.bans.catch_up(self._reconcile_file, now)

    def _reconcile_file(self, now: float) -> None:
        """Brings the file and the signed bans into agreement, whichever of them is out of date."""

        def read() -> BansFile:
            with self._changing:
                return read_bans_file(self._home)

        def reconcile(file: BansFile, now: float) -> None:
            register, agreed = self._authority.bans, self._reconciled(file)
            if changes := register.changes_to_reach(agreed.bans):
                # These keep the file's date, since a colleague who has not answered may hold later decisions.
                register.decide(changes, now, file.version if file.version != register.own_version else None)
            agreed = agreed._replace(version=register.own_version)
            self._host.run("bans", partial(write, file, agreed), done, done)

        def write(file: BansFile, agreed: BansFile) -> None:
            with self._changing:
                if read_bans_file(self._home) == file:  # Otherwise a person has changed it meanwhile.
                    self._write(file, agreed)

        def done(outcome: object, now: float) -> None:
            self._is_caught_up.set()

        self._authority.bans.on_merged = self._reconcile_file
        self._host.run("bans", read, reconcile, done)

    def _reconciled(self, file: BansFile) -> BansFile:
        """A file that is as new as the signed bans overrules them. Any other only adds to them.

        An older one may be a backup or a colleague's, so it adds only what has not been decided since.
        """
        register = self._authority.bans
        bans = file.bans
        if file.version < register.own_version:
            added = register.undecided(file.bans, file.version) if file.version else file.bans
            bans = {
                one: file.bans.get(one, "")
                for one in [*dict.fromkeys([*register.own.bans, *added])][:MAX_BANS]
            }
        return BansFile(
            bans,
            file.version,
            {one: why for one, why in (file.set_aside | file.bans).items() if one not in bans},
        )

    def _write(self, old: BansFile, new: BansFile) -> None:
        def lines(bans: OwnBans, start: str) -> list[str]:
            return [start + format_ban(one) + (why and f"  # {why}") for one, why in bans.items()]

        if new.version and new != old:
            text = [
                f"# version {new.version}",
                *lines(new.bans, ""),
                *lines(new.set_aside, SET_ASIDE_MARK),
                "",
            ]
            self._home.write_file_atomically(BANS_FILE_NAME, "\n".join(text))
        self._file = new
        if new.set_aside.keys() - old.set_aside.keys():
            log.warning(SET_ASIDE_WARNING)

    def answer(self, method: str, params: dict[str, Any]) -> Any:
        deadline = time.monotonic() + COLLEAGUES_PATIENCE_S
        if method in ("bans", "ban", "unban") and not self._is_caught_up.wait(CATCHING_UP_PATIENCE_S):
            raise Refused(
                "Too few of the other directories have answered since this one started, so it may not know"
                " the latest bans, even its own. Try again in a minute."
            )
        match method:
            case "relays":
                return self._on_loop(lambda now: self._describe_relays())
            case "bans":
                return self._on_loop(lambda now: self._describe_bans())
            case "ban" | "unban":
                try:
                    change = msgspec.convert(params, _Change)
                    targets = [parse_ban(one.strip()) for one in change.targets]
                except (msgspec.ValidationError, ValueError) as error:
                    raise Refused(f"Nothing was changed: {error}.") from None
                with self._changing:
                    unknown = self._change(targets, change.reason if method == "ban" else None)
                self._wait_until_safe(deadline)
                if unknown:
                    target = format_ban(unknown[0])
                    raise Refused(f"This directory has no ban of {target}. See `lanternfish directory bans`.")
                changed = {*map(format_ban, targets)}
                return [one for one in self.answer("bans", {}) if one["target"] in changed]
        raise Refused("A directory answers only 'status', 'stop', 'relays', 'bans', 'ban' and 'unban'.")

    def _change(self, targets: list[Ban], reason: str | None) -> list[Ban]:
        """Lifts the bans if there is no `reason`. If any is unknown, it lifts none, and returns those."""
        register, file = self._authority.bans, read_bans_file(self._home)

        def look(now: float) -> tuple[BansFile, dict[Ban, bool], int]:
            agreed = self._reconciled(file)
            return agreed, register.changes_to_reach(agreed.bans), register.next_version(now)

        (bans, _, set_aside), edits, version = self._on_loop(look)
        if unknown := [one for one in targets if reason is None and one not in bans]:
            targets = unknown  # A colleague that is down may hold a ban that our disk has lost.
        elif reason is None:
            bans = {one: why for one, why in bans.items() if one not in targets}
        elif len(reason) > MAX_REASON_CHARACTERS or not reason.isprintable():
            raise Refused(f"Give the reason as one line of at most {MAX_REASON_CHARACTERS} characters.")
        elif len(bans := bans | {one: reason.strip() or bans.get(one, "") for one in targets}) > MAX_BANS:
            raise Refused(f"A directory can hold {MAX_BANS} bans. Lift some, or ban whole subnets.")
        self._write(
            file, BansFile(bans, version, {one: why for one, why in set_aside.items() if one not in bans})
        )
        changes = edits | dict.fromkeys(targets, reason is not None)
        self._on_loop(lambda now: register.decide(changes, now, version))
        return unknown

    def _wait_until_safe(self, deadline: float) -> None:
        while not self._on_loop(lambda now: self._authority.bans.is_own_list_safe):
            if time.monotonic() > deadline:
                raise Refused(
                    "The change is saved only here, and would be lost with this disk, since too few of the"
                    " other directories have answered. It goes to them when they do. Repeat the command to"
                    " see that it has."
                )
            time.sleep(COLLEAGUES_POLL_INTERVAL_S)

    def _describe_relays(self) -> list[dict[str, Any]]:
        tester, listed = self._authority.reachability, self._authority.directory_client.current
        described = []
        for relay in (*listed.relays, *listed.outbound) if listed else ():
            addresses, (release, contact) = tester.addresses_of(relay), tester.particulars_of(relay)
            described.append(
                {
                    "id": relay.id.hex(),
                    "addresses": [*map(format_address, addresses)],
                    "side": relay.side.value,
                    "capacity": relay.capacity,
                    "stable": relay.stable,
                    "outbound_only": relay.outbound_only,
                    "family": relay.family.hex() or None,
                    "release": release and str(release),
                    "contact": contact,
                    "banned_by": [
                        *map(
                            _name,
                            self._authority.bans.banners_of(relay.key, tester.claimed_addresses_of(relay)),
                        )
                    ],
                }
            )
        return described

    def _describe_bans(self) -> list[dict[str, Any]]:
        register, client = self._authority.bans, self._authority.directory_client
        banners: dict[Ban, list[str]] = {}
        lists, own, kept_out = register.by_authority(), register.own, self._relays_kept_out()
        for ban in dict.fromkeys(ban for one in (own, *lists.values()) for ban in one.bans):
            banners[ban] = [_name(one) for one, its in lists.items() if its.includes(ban)]
        return [
            {
                "target": format_ban(ban),
                "banned_by": names,
                "needs": client.network.majority_size,
                "holds": len(names) >= client.network.majority_size or ban in kept_out,
                "keeps_out": sorted(kept_out.get(ban, ())),
                "yours": ban in own.bans,
                "reason": self._file.bans.get(ban) or None,
            }
            for ban, names in banners.items()
        ]

    def _relays_kept_out(self) -> dict[Ban, set[str]]:
        """Returns the ids of the relays that each ban helps to keep out, however the others name them."""
        register, client = self._authority.bans, self._authority.directory_client
        listed = (*client.current.relays, *client.current.outbound) if client.current else ()
        known = register.refused | {
            one.key: self._authority.reachability.claimed_addresses_of(one) for one in listed
        }
        kept_out: dict[Ban, set[str]] = {}
        for key, addresses in known.items():
            if len(banners := register.banners_of(key, addresses)) >= client.network.majority_size:
                for ban in (
                    ban for one in banners for ban in register.by_authority()[one].covering(key, addresses)
                ):
                    kept_out.setdefault(ban, set()).add(relay_id(key).hex())
        return kept_out


def _name(member: AuthorityInfo) -> str:
    return format_address(member.address)
