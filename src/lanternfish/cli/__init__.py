"""The `lanternfish` command (see docs/commands.md): its entry point, exit statuses and printing of errors.

Start-up time adds to every download. So the command modules import little at the top, and each command
imports what it needs when it runs.
"""

import atexit
import gc
import logging
import sys
from collections import UserDict
from collections.abc import Sequence
from importlib import import_module
from typing import Any, NoReturn

import click

from lanternfish import __version__, system
from lanternfish.cli.options import expand_wildcards
from lanternfish.cli.output import replace_control_characters
from lanternfish.runtime import Refused, describe_os_error
from lanternfish.runtime.errors import Interrupted

EXIT_FAILED = 1
EXIT_USAGE = 2
EXIT_INTERRUPTED = 130


# The modules that define commands, with their commands, under the headings with which `--help` lists them.
HELP_SECTIONS: dict[str, dict[str, tuple[str, ...]]] = {
    "Reading and sharing": {
        "desktop": ("open", "stop"),
        "invitation": ("join",),
        "transfers": ("get", "share", "files", "ping"),
        "daemon": ("daemon", "page", "list", "pause", "resume", "prioritise", "remove"),
    },
    "Keeping an archive": {
        "preservation": ("verify", "bag"),
        "catalogue": ("catalogue",),
        "gateway": ("gateway",),
    },
    "Running the network": {
        "relay": ("relay",),
        "monitor": ("monitor",),
        "federation": ("directory", "network"),
    },
    "For everyone": {name: (name,) for name in ("status", "home", "doctor", "completion")},
}


class _Commands(UserDict[str, Any]):
    """The commands by name. It stores their modules' names, and imports only the one that is asked for."""

    def __getitem__(self, name: str) -> click.Command:
        commands: Sequence[click.Command] = import_module(f"{__name__}.{self.data[name]}").COMMANDS
        return next(one for one in commands if one.name == name)


class _Sections(click.Group):
    """A command group whose help lists the commands under headings."""

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for heading, modules in HELP_SECTIONS.items():
            commands = [self.commands[name] for names in modules.values() for name in names]
            with formatter.section(heading):
                formatter.write_dl([(f"{one.name:10}", one.get_short_help_str(120)) for one in commands])


@click.group(
    cls=_Sections,
    commands=_Commands(
        (name, module) for modules in HELP_SECTIONS.values() for module in modules for name in modules[module]
    ),
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
@click.version_option(__version__)
def lanternfish() -> None:
    """Share and download files through onion circuits, so that no one relay sees both ends."""


def main() -> NoReturn:
    system.configure_encoding_and_limits()
    atexit.register(gc.freeze)  # The interpreter's last collection would take a tenth of a short command.
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S", level=logging.INFO)
    if not system.SHELL_EXPANDS_WILDCARDS:
        sys.argv[1:] = expand_wildcards(sys.argv[1:])
    try:
        sys.exit(lanternfish.main(prog_name="lanternfish", standalone_mode=False, windows_expand_args=False))
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        sys.exit(EXIT_USAGE)
    except click.UsageError as error:
        path = error.ctx.command_path if error.ctx else "lanternfish"
        _fail(
            f"{_sentence(error.format_message())} See '{path} --help'.", EXIT_USAGE, _sentence(error.message)
        )
    except click.Abort:
        _fail("Interrupted.", EXIT_INTERRUPTED)
    except Refused as refusal:
        _fail(_sentence(str(refusal)), EXIT_INTERRUPTED if isinstance(refusal, Interrupted) else EXIT_FAILED)
    except OSError as error:
        _fail(_sentence(describe_os_error(error)), EXIT_FAILED)


def _sentence(text: str) -> str:
    text = " ".join(text.split())
    return text if text.endswith((".", "?", ".)", "?)")) else text + "."


def _fail(message: str, exit_status: int, brief: str | None = None) -> NoReturn:
    """Prints an error message and exits.

    `brief` replaces the message in the desktop alert, whose reader clicked on a link and typed no command.
    """
    click.echo(f"lanternfish: {replace_control_characters(message)}", err=True)
    system.show_error_dialog(replace_control_characters(brief or message))
    sys.exit(exit_status)
