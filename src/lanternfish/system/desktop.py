"""Desktop integration: opening the browser, handling `lanternfish:` links, and starting at login.

Everything is registered for the current user only. Passing None as the command removes a registration.
"""

import contextlib
import hashlib
import os
import plistlib
import re
import shlex
import shutil
import subprocess
import sys
import webbrowser
from collections.abc import Callable
from pathlib import Path

SHARE_URI_SCHEME = "lanternfish"

OptionalCommandLine = list[str] | None


def open_in_browser(url: str, write_page_that_opens: Callable[[str], Path]) -> bool:
    """Opens a URL in the browser without exposing its token to other local users.

    Returns False if no browser could be started.
    """
    if sys.platform in ("win32", "darwin"):
        return webbrowser.open(url)
    # On Linux any user can read a process's arguments, so the browser is given a private file instead.
    return webbrowser.open(write_page_that_opens(url).as_uri())


def start_at_login(home: Path, command: OptionalCommandLine) -> None:
    """Registers the command that starts one home. Each home has an entry of its own."""
    _register_at_login(_login_name(home), command)
    # Earlier releases had one entry for all homes.
    if _starts_home(SHARE_URI_SCHEME, home):
        _register_at_login(SHARE_URI_SCHEME, None)


def starts_at_login(home: Path) -> bool:
    return _registered_at_login(_login_name(home)) is not None or _starts_home(SHARE_URI_SCHEME, home)


def _login_name(home: Path) -> str:
    return f"{SHARE_URI_SCHEME}-{hashlib.sha256(os.fsencode(os.path.realpath(home))).hexdigest()[:12]}"


def _starts_home(name: str, home: Path) -> bool:
    return f" {_line(['--home', str(home)])} " in f"{_registered_at_login(name)} "


if sys.platform == "win32":
    import winreg

    _CLASS = rf"Software\Classes\{SHARE_URI_SCHEME}"
    _RUN = r"Software\Microsoft\Windows\CurrentVersion\Run"

    def handle_links(command: OptionalCommandLine) -> None:
        if command:
            _set(_CLASS, "", "URL:Lanternfish link")
            _set(_CLASS, "URL Protocol", "")
            _set(rf"{_CLASS}\shell\open\command", "", f'{_line(command)} "%1"')
            return
        for below in r"\shell\open\command", r"\shell\open", r"\shell", "":
            with contextlib.suppress(FileNotFoundError):
                winreg.DeleteKey(winreg.HKEY_CURRENT_USER, _CLASS + below)

    def _register_at_login(name: str, command: OptionalCommandLine) -> None:
        if command:
            _set(_RUN, name, _line(command))
            return
        with winreg.CreateKey(winreg.HKEY_CURRENT_USER, _RUN) as key, contextlib.suppress(FileNotFoundError):
            winreg.DeleteValue(key, name)

    def _registered_at_login(name: str) -> str | None:
        with contextlib.suppress(OSError), winreg.OpenKey(winreg.HKEY_CURRENT_USER, _RUN) as key:
            return str(winreg.QueryValueEx(key, name)[0])
        return None

    def _set(path: str, name: str, value: str) -> None:
        with winreg.CreateKey(winreg.HKEY_CURRENT_USER, path) as key:
            winreg.SetValueEx(key, name, 0, winreg.REG_SZ, value)

    def _line(command: list[str]) -> str:
        windowless = Path(command[0]).with_name("pythonw.exe")
        use_windowless = windowless.is_absolute() and windowless.exists()
        return subprocess.list2cmdline([windowless if use_windowless else command[0], *command[1:]])

elif sys.platform == "darwin":
    _LSREGISTER = "/System/Library/Frameworks/CoreServices.framework/Frameworks/LaunchServices.framework"
    _LSREGISTER += "/Support/lsregister"

    def handle_links(command: OptionalCommandLine) -> None:
        """Registers a minimal application, because macOS delivers clicked links only to applications."""
        application = Path.home() / "Applications/Lanternfish Links.app"
        shutil.rmtree(application, ignore_errors=True)
        if not command:
            return
        line = re.sub(r'(["\\])', r"\\\1", _line(command))
        script = (
            f'on open location theLink\ndo shell script "{line} " & quoted form of theLink\nend open location'
        )
        application.parent.mkdir(exist_ok=True)
        _run("osacompile", "-o", application, "-e", script)
        about = application / "Contents/Info.plist"
        kinds = [{"CFBundleURLName": "Lanternfish link", "CFBundleURLSchemes": [SHARE_URI_SCHEME]}]
        added = {"CFBundleIdentifier": "lanternfish.links", "CFBundleURLTypes": kinds, "LSUIElement": True}
        about.write_bytes(plistlib.dumps(plistlib.loads(about.read_bytes()) | added))
        _run("codesign", "--force", "--sign", "-", application)
        _run(_LSREGISTER, "-f", application)

    def _register_at_login(name: str, command: OptionalCommandLine) -> None:
        job = {"Label": name, "ProgramArguments": command, "RunAtLoad": True, "AbandonProcessGroup": True}
        _put(_login_file(name), plistlib.dumps(job) if command else None)

    def _registered_at_login(name: str) -> str | None:
        with contextlib.suppress(OSError, ValueError, KeyError):
            return _line(plistlib.loads(_login_file(name).read_bytes())["ProgramArguments"])
        return None

    def _login_file(name: str) -> Path:
        return Path.home() / f"Library/LaunchAgents/{name}.plist"

    def _line(command: list[str]) -> str:
        return shlex.join(command)

else:

    def handle_links(command: OptionalCommandLine) -> None:
        kind = f"x-scheme-handler/{SHARE_URI_SCHEME}"
        entry = _folder("XDG_DATA_HOME", ".local/share") / "applications/lanternfish.desktop"
        _put(entry, _entry(f"{_line(command)} %u", f"MimeType={kind};") if command else None)
        if command:
            _run("xdg-mime", "default", entry.name, kind)

    def _register_at_login(name: str, command: OptionalCommandLine) -> None:
        _put(_login_file(name), _entry(_line(command)) if command else None)

    def _registered_at_login(name: str) -> str | None:
        with contextlib.suppress(OSError):
            return os.fsdecode(_login_file(name).read_bytes())
        return None

    def _login_file(name: str) -> Path:
        return _folder("XDG_CONFIG_HOME", ".config") / f"autostart/{name}.desktop"

    def _folder(variable: str, usual: str) -> Path:
        return Path(os.environ.get(variable) or Path.home() / usual)

    def _entry(line: str, *more: str) -> bytes:
        lines = "[Desktop Entry]", "Type=Application", "Name=Lanternfish", f"Exec={line}", *more
        return os.fsencode("\n".join(lines) + "\n")

    def _line(command: list[str]) -> str:
        """Formats a command line as the Desktop Entry Specification requires: quoted, and then escaped."""
        words = (
            word if re.fullmatch(r"[\w/.-]+", word) else '"' + re.sub(r'(["`$\\])', r"\\\1", word) + '"'
            for word in command
        )
        return " ".join(words).replace("\\", "\\\\").replace("%", "%%").replace("\n", "\\n")


def _put(path: Path, content: bytes | None) -> None:
    if content is None:
        path.unlink(missing_ok=True)
    else:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)


def _run(*command: str | Path) -> None:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode:
        raise OSError(None, done.stderr.strip() or "the command failed", str(command[0]))
