"""What a founder can ask of a running directory: its relays, and bans. docs/api.md describes the methods.

The founder's own bans are also kept, with their reasons, in a text file that can be read and handed on.
"""

import re
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import msgspec

from lanternfish.directory.addresses import format_address
from lanternfish.directory.authority.bans import MAX_BANS, Ban, format_ban, parse_ban
from lanternfish.directory.network import AuthorityInfo
from lanternfish.node.authority import AuthorityNode
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.home import BANS_FILE_NAME
from lanternfish.system.text import decode_text

MAX_REASON_CHARACTERS = 200
CATCHING_UP_PATIENCE_S = 20

OwnBans = dict[Ban, str]  # Each with the founder's reason.


class BansFile(NamedTuple):
    """What the home's file says."""

    bans: OwnBans
    version: int = 0  # That of the signed bans from which it was written, or 0 if a person has written it.


class _Change(msgspec.Struct, forbid_unknown_fields=True):
    targets: list[str]
    reason: str = ""


def read_bans_file(home: Home) -> BansFile:
    """Raises Refused for a line that is not understood."""
    path, bans = home.path / BANS_FILE_NAME, OwnBans()
    try:
        text = decode_text(path.read_bytes(), str(path))
    except FileNotFoundError:
        return BansFile(bans)
    except ValueError as error:
        raise Refused(f"{error}, or restore it from a backup.") from None
    for number, line in enumerate(text.splitlines(), 1):
        target, _, reason = map(str.strip, line.partition("#"))
        try:
            bans |= {parse_ban(target): reason} if target else {}
        except ValueError as error:
            raise Refused(f"Line {number} of {path}: {error}.") from None
    if len(bans) > MAX_BANS:
        raise Refused(f"{path} has more than {MAX_BANS} bans. Remove some, or ban whole subnets.")
    version = re.search(r"^\s*# version ([0-9]{1,15})\s*$", text, re.MULTILINE)
    return BansFile(bans, int(version[1]) if version else 0)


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
        node.authority.bans.catch_up(self._on_caught_up, now)

    def _on_caught_up(self, now: float) -> None:
        """Brings the file and the signed bans into agreement, whichever of them is out of date."""

        def done(outcome: object, now: float) -> None:
            self._is_caught_up.set()

        register, file = self._authority.bans, self._file
        bans = self._reconciled(file)
        if bans.keys() != register.own.bans.keys():
            # A newer file keeps its version, since a colleague who has not answered may hold a later one.
            register.set_own(bans, now, file.version if file.version > register.own_version else None)
        if register.own_version and BansFile(bans, register.own_version) != file:
            self._host.run("bans", partial(self._write, BansFile(bans, register.own_version)), done, done)
        else:
            done(None, now)

    def _reconciled(self, file: BansFile) -> OwnBans:
        """A file that is as new as the signed bans overrules them, and one without a version adds to them."""
        register = self._authority.bans
        if file.version >= register.own_version:
            return file.bans
        signed = {one: file.bans.get(one, "") for one in register.own.bans}
        return signed if file.version else dict([*(signed | file.bans).items()][:MAX_BANS])

    def _write(self, file: BansFile) -> None:
        lines = (f"{format_ban(one)}  # {why}" if why else format_ban(one) for one, why in file.bans.items())
        self._home.write_file_atomically(BANS_FILE_NAME, "\n".join([f"# version {file.version}", *lines, ""]))
        self._file = file

    def answer(self, method: str, params: dict[str, Any]) -> Any:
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
                    self._change(targets, change.reason if method == "ban" else None)
                changed = {*map(format_ban, targets)}
                return [one for one in self.answer("bans", {}) if one["target"] in changed]
        raise Refused("A directory answers only 'status', 'stop', 'relays', 'bans', 'ban' and 'unban'.")

    def _change(self, targets: list[Ban], reason: str | None) -> None:
        """Lifts the bans if there is no `reason`."""
        register, file = self._authority.bans, read_bans_file(self._home)
        bans, version = self._on_loop(lambda now: (self._reconciled(file), register.next_version(now)))
        if reason is None:
            if unknown := [format_ban(one) for one in targets if one not in bans]:
                raise Refused(f"This directory has no ban of {unknown[0]}. See `lanternfish directory bans`.")
            bans = {one: why for one, why in bans.items() if one not in targets}
        elif len(reason) > MAX_REASON_CHARACTERS or not reason.isprintable():
            raise Refused(f"Give the reason as one line of at most {MAX_REASON_CHARACTERS} characters.")
        elif len(bans := bans | {one: reason.strip() or bans.get(one, "") for one in targets}) > MAX_BANS:
            raise Refused(f"A directory can hold {MAX_BANS} bans. Lift some, or ban whole subnets.")
        self._write(BansFile(bans, version))
        self._on_loop(lambda now: register.set_own(bans, now, version))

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
                    "banned_by": [*map(_name, self._authority.bans.banners_of(relay.key, addresses))],
                }
            )
        return described

    def _describe_bans(self) -> list[dict[str, Any]]:
        register, client = self._authority.bans, self._authority.directory_client
        banners: dict[Ban, list[str]] = {}
        lists = register.by_authority()
        for ban in dict.fromkeys(ban for one in (register.own, *lists.values()) for ban in one.bans):
            banners[ban] = [_name(one) for one, its in lists.items() if its.includes(ban)]
        return [
            {
                "target": format_ban(ban),
                "banned_by": names,
                "needs": client.network.majority_size,
                "holds": len(names) >= client.network.majority_size,
                "yours": ban in register.own.bans,
                "reason": self._file.bans.get(ban) or None,
            }
            for ban, names in banners.items()
        ]


def _name(member: AuthorityInfo) -> str:
    return format_address(member.address)
