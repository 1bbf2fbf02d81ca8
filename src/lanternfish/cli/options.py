"""The options that every command takes, the types of values, and where settings come from.

A setting is an option that can also be given in the environment or in the home's `settings.toml`:
`--upload-limit` is `LANTERNFISH_UPLOAD_LIMIT` and `upload-limit`. The flag wins, and then the environment.
"""

import contextlib
import functools
import glob
import io
import os
import sys
import tomllib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

import click
from click.core import ParameterSource

from lanternfish.cli.named_paths import watched
from lanternfish.cli.output import print_notice
from lanternfish.directory import Network, parse_address
from lanternfish.directory.versions import ReleaseVersion
from lanternfish.runtime import Home, Refused, units
from lanternfish.runtime.network_file import load_network_file, network_for_user, require_network
from lanternfish.system.text import decode_leniently, decode_text

if TYPE_CHECKING:
    from lanternfish.manifest.citation import Citation

CommandFunction = Callable[..., Any]

SETTINGS_FILE = "settings.toml"

TEST_NETWORK_WARNING = "Warning: this is a --testing network. Do not rely on it to hide anybody."

_setting_names: set[str] = set()


class ParsedParamType(click.ParamType):  # type: ignore[type-arg]
    """A command-line parameter type, parsed by a function that raises ValueError with a plain message."""

    def __init__(self, name: str, parse: Callable[[str], object]) -> None:
        self.name = name
        self._parse = parse

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            return self._parse(value) if isinstance(value, str) else value
        except ValueError as error:
            self.fail(str(error), param, ctx)


def _parse_link(text: str) -> "Citation":
    from lanternfish.manifest.citation import Citation

    return Citation.find(read_link_argument(text))


def read_link_argument(argument: str) -> str:
    """Returns a link argument, or if that is `-`, the text on stdin in which to look for the link."""
    # Stdin keeps the link private: every user of a machine can read a process's arguments, and anybody who
    # has a link can download the collection.
    if argument != "-":
        return argument.strip()
    from lanternfish.manifest.share_uri import MAX_LINK_TEXT_CHARACTERS, is_whole_uri

    # A person, or a program that keeps its pipe open, is not kept waiting after a line that is just a link.
    # The lines that came with that one are read too, since the link may go on in them.
    stdin, content = cast(io.BufferedIOBase, sys.stdin.buffer), b""
    while b"\n" not in content and (more := stdin.read1(MAX_LINK_TEXT_CHARACTERS - len(content))):
        content += more
    if not (sys.stdin.isatty() or is_whole_uri(decode_leniently(content).partition("\n")[0])):
        content += stdin.read(4 * MAX_LINK_TEXT_CHARACTERS)
    return decode_leniently(content).strip()


def _parse_seconds(text: str) -> float:
    try:
        if 0.01 <= (seconds := float(text)) <= units.MAX_PARSED_DURATION_S:
            return seconds
    except ValueError:
        pass
    raise ValueError(f"{text!r} is not a number of seconds. Write one such as 1 or 0.5, and at least 0.01.")


ADDRESS_PARAM_TYPE = ParsedParamType("host:port", parse_address)
DURATION_PARAM_TYPE = ParsedParamType("duration", units.parse_duration)
SHARE_LINK_PARAM_TYPE = ParsedParamType("link", _parse_link)
RATE_PARAM_TYPE = ParsedParamType("rate", units.parse_rate)
RELEASE_PARAM_TYPE = ParsedParamType("release", ReleaseVersion.parse)
SECONDS_PARAM_TYPE = ParsedParamType("seconds", _parse_seconds)
SIZE_PARAM_TYPE = ParsedParamType("size", units.parse_size)


class _Setting(click.Option):
    """An option that can also be set in the environment or in the settings file."""

    def get_error_hint(self, ctx: click.Context | None) -> str:
        """Names the source of an invalid value: the flag, the environment variable or the settings file."""
        match ctx.get_parameter_source(self.name or "") if ctx else None:
            case ParameterSource.ENVIRONMENT:
                return str(self.envvar)
            case ParameterSource.DEFAULT_MAP:
                return f"'{self.opts[0].removeprefix('--')}' in {SETTINGS_FILE}"
        return f"'{self.opts[0]}'"


def configurable_option(flag: str, **details: Any) -> Callable[[CommandFunction], CommandFunction]:
    """Declares an option that can also be set in the environment or in `settings.toml`."""
    name = flag.partition("/")[0].removeprefix("--")
    _setting_names.add(name)
    return click.option(flag, cls=_Setting, envvar=f"LANTERNFISH_{name.upper().replace('-', '_')}", **details)


@dataclass(frozen=True)
class CommonOptions:
    """The options that every command accepts: `--home`, `--network` and `--json`."""

    home: Home
    network_file: Path | None  # None unless `--network` was given for this run.
    json: bool

    @functools.cached_property
    def named_network(self) -> Network | None:
        """The network from the named or saved network file. It is cached, since the file may be a pipe.

        It may differ from the home's, so a user's node must run on `network_if_configured` instead.
        """
        return load_network_file(self.home, self.network_file)

    @functools.cached_property
    def network_if_configured(self) -> Network | None:
        """The network for a user's node. Raises Refused if `--network` names another than the home's."""
        network = self.named_network and network_for_user(self.home, self.named_network)
        if network != self.named_network:
            print_notice(
                "This home keeps its own network file, and not the one that was named. If it cannot connect,"
                " run `lanternfish join --leave-network` with a new invitation from the network's founders."
            )
        return network

    def require_network(self) -> Network:
        return require_network(self.network_if_configured)


def common(function: CommandFunction) -> CommandFunction:
    """Adds --home, --network and --json to a command, and passes them as its first argument."""

    @click.option(
        "--home",
        type=click.Path(file_okay=False, path_type=Path),
        envvar="LANTERNFISH_HOME",
        # Process `--home` before the other options, because their defaults come from the settings file in the
        # home.
        is_eager=True,
        callback=_enter_home,
        help="The folder for this node's keys, settings and state.",
    )
    @configurable_option(
        "--network", type=click.Path(path_type=Path), help="The network file. A home remembers its first."
    )
    @click.option("--json", is_flag=True, help="Print one JSON object a line, for scripts.")
    @functools.wraps(function)
    def command(home: Home, network: Path | None, json: bool, **rest: Any) -> Any:
        common = CommonOptions(home, network, json)
        # Ignore a missing or invalid network file here. A command that needs the network reports the problem
        # itself.
        with contextlib.suppress(Refused, OSError):
            if common.named_network and common.named_network.testing:
                print_notice(TEST_NETWORK_WARNING)
        return function(common, **rest)

    return command


def _check_upload_limit(limit: float | None) -> None:
    """Objects to a limit that starves a hidden seeder. Only the flag of a command that just seeds is refused.

    Any other command has work that such a limit allows: a download, a check, or an exclusion.
    """
    if limit is None or limit >= units.MIN_RATE_LIMIT_BYTES_PER_S:
        return
    context = click.get_current_context()
    problem = (
        "This upload limit leaves a hidden seeder almost nothing to deliver with, because staying findable"
        f" can take 40kbit. To seed, give at least {units.MIN_RATE_LIMIT_BYTES_PER_S * 8 // 1000}kbit."
    )
    only_seeds = context.command.name in ("share", "publish")
    if only_seeds and context.get_parameter_source("upload_limit") is ParameterSource.COMMANDLINE:
        raise click.BadParameter(problem, context, param_hint="'--upload-limit'")
    if only_seeds or context.command.name in ("daemon", "mirror") or context.params.get("seed"):
        print_notice(f"Warning: {problem}")


def limits(function: CommandFunction) -> CommandFunction:
    """Adds the settings that limit a user's traffic, and passes them as `limits`."""

    @configurable_option("--upload-limit", type=RATE_PARAM_TYPE, help="The most to send, such as 2Mbit.")
    @configurable_option(
        "--download-limit", type=RATE_PARAM_TYPE, help="The most to download, such as 20Mbit."
    )
    @configurable_option(
        "--monthly-limit",
        type=SIZE_PARAM_TYPE,
        help="Wait for next month after this much traffic, such as 200GB.",
    )
    @functools.wraps(function)
    def command(
        *first: Any,
        upload_limit: float | None,
        download_limit: float | None,
        monthly_limit: int | None,
        **rest: Any,
    ) -> Any:
        from lanternfish.client.limits import Limits

        _check_upload_limit(upload_limit)
        return function(*first, limits=Limits(upload_limit, download_limit, monthly_limit), **rest)

    return command


moved = click.option(
    "--moved",
    type=(watched, watched),
    multiple=True,
    metavar="OLD NEW",
    callback=lambda context, option, pairs: tuple(tuple(map(os.path.abspath, pair)) for pair in pairs),
    help="Say that a collection, or a folder above it, has been moved or renamed. Repeatable.",
)


def rules(function: CommandFunction) -> CommandFunction:
    """Adds the options that choose a collection's files, as `rules`, `confirm`, `add` and `all_new_files`."""

    # Files such as `.env` and `.git/config` reveal their owner (journal/library.md).
    @click.option("--hidden/--no-hidden", default=None, help="Include hidden and system files. Remembered.")
    @click.option(
        "--exclude",
        metavar="PATTERN",
        multiple=True,
        help=(
            "A name, path or wildcard to leave out, which must match something. Repeatable. Remembered,"
            " and added to earlier patterns."
        ),
    )
    @click.option("--lift-exclusions", is_flag=True, help="End the named folders' earlier exclusions.")
    # By default such names are refused, so that an archive never lacks a file without its owner knowing.
    @click.option(
        "--skip-bad-names/--no-skip-bad-names",
        default=None,
        help="Leave out what cannot be shared. Remembered.",
    )
    @click.option(
        "--confirm", metavar="CODE", help="Agree to the changes that a refusal has listed with this code."
    )
    @click.option(
        "--add",
        metavar="FILE",
        multiple=True,
        help="Give out this new or edited file, or accept that it has gone, without asking. Repeatable.",
    )
    # With this, a private file that was copied, edited and renamed goes out unasked (journal/excluded-
    # files.md).
    @click.option(
        "--all-new-files",
        is_flag=True,
        help="Give out the new files that no exclusion can be meant for, without asking. Not remembered.",
    )
    @functools.wraps(function)
    def command(
        *first: Any,
        hidden: bool | None,
        exclude: tuple[str, ...],
        skip_bad_names: bool | None,
        lift_exclusions: bool,
        **rest: Any,
    ) -> Any:
        from lanternfish.library.requests import RequestWithExclusionRules

        stated = RequestWithExclusionRules(
            hidden=hidden,
            exclude=exclude or None,
            skip_bad_names=skip_bad_names,
            lift_exclusions=lift_exclusions,
        )
        return function(*first, rules=stated, **rest)

    return command


def expand_wildcards(arguments: Sequence[str]) -> list[str]:
    """Does the work of a Unix shell, for systems whose shells leave wildcards to the program.

    Quotation marks are gone by now, so the value of an option that takes a pattern is never expanded.
    Otherwise the option would get only the first match, and the other matches would become paths to share.
    """
    expanded = []
    for before, argument in zip(["", *arguments], arguments, strict=False):
        if before in ("--exclude", "--only", "--without", "--add"):
            is_path = before in ("--without", "--add")
            expanded.append(os.path.expanduser(argument) if is_path else argument)
        else:
            path = os.path.expandvars(os.path.expanduser(argument))
            expanded += [path] if os.path.lexists(path) else sorted(glob.glob(path, recursive=True)) or [path]
    return expanded


def refuse_expanded_wildcards(paths: Sequence[str | Path], others: Sequence[str] = ()) -> None:
    """Refuses a path to share that may have been meant for the option before it.

    When a shell expands an unquoted wildcard, only the first match goes to the option. The other matches
    become paths to share, and so does a second pattern after one option. `others` are shared without being
    named on the command line.
    """
    named, shared = {*map(Path, paths)}, {Path(path).resolve() for path in (*paths, *others)}
    for option, value, following in zip(sys.argv, sys.argv[1:], sys.argv[2:], strict=False):
        if (
            option not in ("--exclude", "--without", "--add", "--csv")
            or not following
            or Path(following) not in named
        ):
            continue
        is_inside = Path(os.path.abspath(value)).is_relative_to(os.path.abspath(following))
        is_expanded = (
            os.path.lexists(value)
            and not is_inside
            and (option not in ("--add", "--csv") or os.path.isfile(following))
        )
        if is_expanded or (option != "--csv" and not shared.isdisjoint(Path(following).resolve().parents)):
            raise Refused(
                f"{following} would be shared, and may have been meant for {option}. Put a wildcard in"
                f" quotes, or give each path its own {option}. To share that path, name it first."
            )


def _enter_home(ctx: click.Context, _: click.Parameter, path: Path | None) -> Home:
    home = Home(path)
    if not ctx.resilient_parsing:
        home.check_format()
        ctx.default_map = _read_settings(home.path / SETTINGS_FILE, ctx.command)
    return home


def _read_settings(path: Path, command: click.Command) -> dict[str, str]:
    """Reads a command's defaults from `settings.toml`, as text, so that they are validated like flags."""
    try:
        table = tomllib.loads(decode_text(path.read_bytes(), str(path)))
    except (FileNotFoundError, NotADirectoryError):
        return {}
    except tomllib.TOMLDecodeError as error:
        raise Refused(f"{path} is not valid TOML: {error}. Correct it.") from None
    except ValueError as error:
        raise Refused(f"{error}.") from None
    for name, value in table.items():
        if name not in _setting_names:
            known = ", ".join(sorted(_setting_names))
            raise Refused(f"{path}: there is no setting {name!r}. The settings are {known}.")
        if not isinstance(value, str | int | float):
            raise Refused(f"{path}: write {name} as one value, the way you would after --{name}.")
    return {
        option.name: str(table[name])
        for option in command.params
        if isinstance(option, _Setting) and option.name and (name := option.opts[0][2:]) in table
    }
