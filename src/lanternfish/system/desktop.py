"""Desktop integration: opening the browser, handling `lanternfish:` links, and starting at login.

Everything is registered for the current user only. Passing None as the command removes a registration.
"""

import contextlib
import html
import os
import plistlib
import re
import shlex
import shutil
import subprocess
import sys
import webbrowser
from pathlib import Path

from lanternfish import system

SHARE_URI_SCHEME = "lanternfish"

OptionalCommandLine = list[str] | None


def open_in_browser(url: str, private_folder: Path) -> bool:
    """Opens a URL in the browser without exposing its token to other local users.

    Returns False if no browser could be started.
    """
    if sys.platform in ("win32", "darwin"):
        return webbrowser.open(url)
    # On Linux any user can read a process's arguments, so the browser is given a private file that redirects
    # to the URL.
    redirect_page = private_folder / "open.html"
    system.ensure_owner_only_file(redirect_page)
    redirect_page.write_text(f'<meta http-equiv="refresh" content="0; url={html.escape(url)}">\n', "utf-8")
    return webbrowser.open(redirect_page.as_uri())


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

    def start_at_login(command: OptionalCommandLine) -> None:
        if command:
            _set(_RUN, "Lanternfish", _line(command))
            return
        with winreg.CreateKey(winreg.HKEY_CURRENT_USER, _RUN) as key, contextlib.suppress(FileNotFoundError):
            winreg.DeleteValue(key, "Lanternfish")

    def _set(path: str, name: str, value: str) -> None:
        with winreg.CreateKey(winreg.HKEY_CURRENT_USER, path) as key:
            winreg.SetValueEx(key, name, 0, winreg.REG_SZ, value)

    def _line(command: list[str]) -> str:
        windowless = Path(command[0]).with_name("pythonw.exe")
        return subprocess.list2cmdline([windowless if windowless.exists() else command[0], *command[1:]])

elif sys.platform == "darwin":
    _LSREGISTER = "/System/Library/Frameworks/CoreServices.framework/Frameworks/LaunchServices.framework"
    _LSREGISTER += "/Support/lsregister"

    def handle_links(command: OptionalCommandLine) -> None:
        """Registers a minimal application, because macOS delivers clicked links only to applications."""
        application = Path.home() / "Applications/Lanternfish Links.app"
        shutil.rmtree(application, ignore_errors=True)
        if not command:
            return
        line = re.sub(r'(["\\])', r"\\\1", shlex.join(command))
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

    def start_at_login(command: OptionalCommandLine) -> None:
        job = {
            "Label": SHARE_URI_SCHEME,
            "ProgramArguments": command,
            "RunAtLoad": True,
            "AbandonProcessGroup": True,
        }
        _put(Path.home() / "Library/LaunchAgents/lanternfish.plist", plistlib.dumps(job) if command else None)

else:

    def handle_links(command: OptionalCommandLine) -> None:
        kind = f"x-scheme-handler/{SHARE_URI_SCHEME}"
        entry = _folder("XDG_DATA_HOME", ".local/share") / "applications/lanternfish.desktop"
        _put(entry, _entry(f"{_line(command)} %u", f"MimeType={kind};") if command else None)
        if command:
            _run("xdg-mime", "default", entry.name, kind)

    def start_at_login(command: OptionalCommandLine) -> None:
        entry = _folder("XDG_CONFIG_HOME", ".config") / "autostart/lanternfish.desktop"
        _put(entry, _entry(_line(command)) if command else None)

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
