"""Tests that bad input produces a one-line error with advice and a failing status, and changes nothing."""

import os
import socket
import subprocess
import sys

import pytest

from lanternfish.api import Lanternfish
from lanternfish.cli import main
from lanternfish.cli.doctor import check_clock_skew, check_folder_is_usable
from lanternfish.cli.options import TEST_NETWORK_WARNING
from lanternfish.cli.output import replace_control_characters
from lanternfish.directory import Network, public_key_text
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Refused

LINK = str(ShareUri.for_manifest(b"a manifest"))
NETWORK = Network.create([f"{public_key_text(bytes(32))}@127.0.0.1:9"], testing=True).to_toml()
RELAY = "relay --listen 127.0.0.1:9 --upload"


@pytest.fixture
def refusal(tmp_path, monkeypatch, capsys):
    """Runs a command in this process, in a folder with a network file, and returns its error message."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("gc.disable", lambda: None)
    for name in [name for name in os.environ if name.startswith("LANTERNFISH")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("LANTERNFISH_HOME", "home")
    (tmp_path / "net").write_text(NETWORK)
    (tmp_path / "junk").write_bytes(b"\xff = [")

    def run(command):
        before = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
        monkeypatch.setattr("sys.argv", ["lanternfish", *command.split()])
        with pytest.raises(SystemExit) as ending:
            main()
        assert ending.value.code in (1, 2)
        assert before == {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
        output = capsys.readouterr()
        [line] = [line for line in output.err.splitlines() if line != TEST_NETWORK_WARNING]
        assert not output.out
        return line

    return run


@pytest.mark.parametrize(
    ("command", "advice"),
    [
        ("fetch", "--help"),
        (f"get {LINK} --fast", "get --help"),
        ("get magnet:?xt=urn", "starts with 'lanternfish:'"),
        (f"get {LINK[:-1]}", "copy the whole of it"),
        (f"get {LINK}", "--network FILE"),
        (f"get {LINK} --network missing", "Name it with --network"),
        (f"get {LINK} --network junk", "network create"),
        (f"get {LINK} --network .", "Name it with --network"),
        (f"get {LINK} --network net --to junk", "is a file"),
        (f"get {LINK} --network net --home junk", "is a file"),
        (f"get {LINK} --network net --home junk/home", "Name another with --home"),
        (f"get {LINK} --circuits 65", "1<=x<=64"),
        (f"get {LINK} --download-limit 5", "such as 20Mbit"),
        (f"get {LINK} --monthly-limit lots", "such as 500MB"),
        (f"get {LINK} --detach", "lanternfish daemon"),
        (f"ping {LINK} --interval nan", "number of seconds"),
        ("share missing --network net", "does not exist"),
        ("share . --network net", "Share a different folder"),
        ("catalogue publish . --title All --network net", "Share a different folder"),
        ("list", "lanternfish daemon"),
        (f"{RELAY} 20", "such as 20Mbit"),
        (f"{RELAY} 20Mbit --side left", "'download', 'seed'"),
        ("relay --listen example.org:1 --upload 1Mbit", "write 192.0.2.1:7400"),
        ("directory run --listen 127.0.0.1:9 --network net", "directory keygen"),
        ("network create --directory abc@192.0.2.1:1", "directory keygen"),
        (f"network create --directory {public_key_text(bytes(32))}@10.0.0.1:1", "--testing"),
    ],
)
def test_bad_input(refusal, command, advice):
    assert advice in refusal(command)


def test_a_port_in_use(refusal):
    with socket.socket(type=socket.SOCK_DGRAM) as holder:
        holder.bind(("127.0.0.1", 0))
        port = holder.getsockname()[1]
        assert "another port" in refusal(f"relay --listen 127.0.0.1:{port} --upload 1Mbit --network net")


def test_a_flag_beats_the_environment_which_beats_the_file(refusal, tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    (tmp_path / "home" / "settings.toml").write_text('upload-limit = "file"')
    assert "'upload-limit' in settings.toml: 'file'" in refusal("daemon")
    monkeypatch.setenv("LANTERNFISH_UPLOAD_LIMIT", "environment")
    assert "LANTERNFISH_UPLOAD_LIMIT: 'environment'" in refusal("daemon")
    assert "'--upload-limit': 'flag'" in refusal("daemon --upload-limit flag")


def test_an_upload_limit_that_leaves_nothing_for_transfers_is_refused(refusal):
    assert "at least 80kbit" in refusal("share absent --upload-limit 50kbit")
    assert "at least 80kbit" not in refusal("share absent --upload-limit 80kbit")


@pytest.mark.parametrize("command", [f"get {LINK}", f"files {LINK}", "daemon", "share junk"])
def test_a_low_upload_limit_in_the_settings_stops_no_command(refusal, tmp_path, command, monkeypatch):
    warnings = []
    monkeypatch.setattr("lanternfish.cli.options.print_notice", warnings.append)
    (tmp_path / "home").mkdir(0o700)
    (tmp_path / "home" / "settings.toml").write_text('upload-limit = "64kbit"')
    assert "80kbit" not in refusal(f"{command} --network junk")
    assert any("80kbit" in line for line in warnings) == command.startswith(("daemon", "share"))


@pytest.mark.parametrize(
    ("text", "advice"),
    [("uplaod = 1", "The settings are"), ("upload = ", "not valid TOML"), ("upload = [1]", "as one value")],
)
def test_a_bad_settings_file(refusal, tmp_path, text, advice):
    (tmp_path / "home").mkdir()
    (tmp_path / "home" / "settings.toml").write_text(text)
    assert advice in refusal("status")


def test_a_name_cannot_command_the_terminal():
    assert replace_control_characters("pièce\x1b]0;x\x07\u202e\n") == "pièce\ufffd]0;x\ufffd\ufffd\ufffd"
    assert replace_control_characters(spelling := "Oui\u00a0! 港\u3000町 می\u200cکنم") == spelling


def test_the_doctor_on_clocks_and_folders(tmp_path):
    assert [check_clock_skew(age).verdict for age in (-7200, -5, 600, 86400)] == [
        "problem",
        "ok",
        "ok",
        "problem",
    ]
    (tmp_path / "file").touch()
    assert check_folder_is_usable("downloads", tmp_path / "file" / "under").verdict == "problem"
    tmp_path.chmod(0o755)
    assert "chmod 700" in check_folder_is_usable("home", tmp_path, private=True).advice


def test_names_are_read_alike_in_any_locale(newcomer):
    (newcomer.folder / "pièce").write_bytes(b"x")
    assert newcomer.ask("verify", "pièce", LC_ALL="C", PYTHONUTF8="0")["path"].endswith("pièce")


@pytest.mark.parametrize("utf8_mode", ["0", "1"])
def test_a_program_that_would_misread_names_is_refused_before_it_touches_its_home(tmp_path, utf8_mode):
    (tmp_path / "network.toml").write_text(NETWORK)
    program = "from lanternfish.api import Lanternfish; Lanternfish('home', 'network.toml').close()"
    locale = os.environ | {"LC_ALL": "C", "PYTHONUTF8": utf8_mode}
    done = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, env=locale, capture_output=True)
    is_refused = b"Refused: This locale" in done.stderr and b"PYTHONUTF8=1" in done.stderr
    assert is_refused == bool(done.returncode) == (not (tmp_path / "home").exists()) == (utf8_mode == "0")


def test_a_program_cannot_share_its_working_folder_by_an_empty_path(tmp_path):
    (tmp_path / "network.toml").write_text(NETWORK)
    with (
        Lanternfish(tmp_path / "home", tmp_path / "network.toml") as node,
        pytest.raises(Refused, match="is empty"),
    ):
        node.share("")


INTERRUPTED_IMPORT = """
import signal, sys
from importlib.metadata import entry_points

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(lambda event, args: (event, *args[:1]) == ("import", "click") and signal.raise_signal(2))
[command] = {one.value: one for one in entry_points(group="console_scripts", name="lanternfish")}.values()
command.load()()
"""


def test_ctrl_c_during_the_first_imports_prints_no_traceback():
    run = subprocess.run([sys.executable, "-c", INTERRUPTED_IMPORT], capture_output=True, text=True)
    assert (run.returncode, run.stderr) == (130, "lanternfish: Interrupted.\n")
