"""The commands that scripts and service files rely on still exist, with their flags and safe defaults."""

import json
import re
from importlib import import_module
from pathlib import Path

import pytest

from lanternfish.cli import HELP_SECTIONS, lanternfish

DEPLOY = Path(__file__).parents[2] / "deploy"
# What the tables of docs/commands.md named in release 0.2.0. Lines may be added, and never changed.
DOCUMENTED = """
directory keygen
directory run --listen
network create --directory --testing
network invite --name --file
relay --listen --upload --side
status
share --public --hidden --exclude --skip-bad-names --confirm --all-new-files
get --to --seed --circuits --background --update --replace
home show
home confirm --yes
join --yes
catalogue publish --subfolders --keep --without --csv --set --yes --allow-edition --end-edition
catalogue backup
catalogue export
open --no-browser
gateway --listen --name --proxy --cache --visitor-limit
stop
ping --interval
"""


def flags_of(words):
    command = lanternfish
    for word in words:
        command = command.commands[word]
    assert not hasattr(command, "commands"), "a group cannot be run"
    return {flag for parameter in command.params for flag in (*parameter.opts, *parameter.secondary_opts)}


@pytest.mark.parametrize("usage", DOCUMENTED.strip().splitlines(), ids=lambda usage: usage.split(" -")[0])
def test_a_documented_command_keeps_its_flags(usage):
    flags = re.findall(r"--\S+", usage)
    assert {*flags, "--home", "--json"} <= flags_of(usage.split(" -")[0].split())


def test_the_service_files_and_the_container_start_commands_that_exist():
    lines = [
        re.search(r"ExecStart=\S+/lanternfish (.*)", one.read_text()) for one in DEPLOY.glob("*.service")
    ]
    container = re.search(r"^CMD (.*)", (DEPLOY / "Containerfile").read_text(), re.MULTILINE)
    commands = [*(line[1].split() for line in lines), json.loads(container[1])]
    assert len(commands) == 4 and all(map(flags_of, commands))


def test_a_gateway_chooses_loopback_even_where_a_relay_is_told_to_listen_everywhere(tmp_path, monkeypatch):
    monkeypatch.setenv("LANTERNFISH_HOME", str(tmp_path))
    monkeypatch.setenv("LANTERNFISH_LISTEN", "0.0.0.0:7400")
    (tmp_path / "settings.toml").write_text('listen = "0.0.0.0:7400"')

    def listen(name, *flags):
        return lanternfish.commands[name].make_context(name, [*flags]).params["listen"]

    assert listen("relay", "--upload=1Mbit") == ("0.0.0.0", 7400)
    assert listen("gateway") == ("127.0.0.1", 7480)


def test_the_table_of_commands_has_all_that_their_modules_define():
    for module, names in (one for modules in HELP_SECTIONS.values() for one in modules.items()):
        assert names == tuple(one.name for one in import_module(f"lanternfish.cli.{module}").COMMANDS)
