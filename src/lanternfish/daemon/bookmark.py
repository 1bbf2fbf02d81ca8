"""The private files through which a browser reaches the web page: the bookmark, and the handover files.

Once the daemon has stopped, another account can take the page's address. So none of these files sends the
browser there until the daemon has shown that it is the one that answers.

The bookmark lasts, so it holds no token. It asks the daemon to write a new address into a handover file, and
then loads that file. Only the home's owner can read it, and only the owner's daemon can have written it.
`lanternfish open` writes a handover file too. The daemon deletes each one as soon as its address is spent, or
after `HANDOVER_LIFETIME_S`.
"""

import contextlib
import hashlib
import json
import secrets
from pathlib import Path

from lanternfish import system
from lanternfish.runtime import Home

BOOKMARK_FILE = "bookmark.html"
HANDOVER_PREFIX = "handover-"
HANDOVER_LIFETIME_S = 120.0  # A browser may take this long to start.
NONCE_CHARACTERS = 16  # A token begins with a nonce of this length, from which the daemon computes the rest.

_HEAD = '<!doctype html><html lang="en"><meta charset="utf-8"><title>Lanternfish</title>'
_STOPPED = "Lanternfish is not running. Start it with <code>lanternfish open</code>."
_UNANSWERED = f"""<p id="unanswered" hidden>{_STOPPED} If it is running, then restart it, and check that
this browser uses no proxy for <code>127.0.0.0/8</code> and <code>*.localhost</code>.</p>
<script>const fail = () => document.getElementById("unanswered").hidden = false;
const ask = (url) => fetch(url, {{ redirect: "error", signal: AbortSignal.timeout(60000) }});
"""
_BOOKMARK_SCRIPT = """const nonce = crypto.getRandomValues(new Uint32Array(4)).join("-");
const handover = Object.assign(document.createElement("script"), { src: `run/%s${nonce}.js`, onerror: fail });
ask(%s + nonce).then(() => document.head.append(handover), fail);</script>
"""
_OPENING_SCRIPT = """ask(%s).then((reply) => reply.text())
.then((proof) => proof === %s ? location.replace(%s) : fail(), fail);</script>
"""


def bookmark_file_exists(home: Home) -> bool:
    return (home.path / BOOKMARK_FILE).exists()


def write_bookmark(home: Home, asking_url: str | None) -> Path:
    """Rewrites the bookmark to ask for an address at a URL, or to say that the daemon is stopped."""
    body = f"<p>{_STOPPED}\n"
    if asking_url:
        body = _UNANSWERED + _BOOKMARK_SCRIPT % (HANDOVER_PREFIX, json.dumps(asking_url))
    home.write_file_atomically(BOOKMARK_FILE, _HEAD + body)
    return home.path.absolute() / BOOKMARK_FILE


def hand_over_to_bookmark(home: Home, nonce: str, url: str) -> None:
    _write_handover(home, f"{nonce}.js", f"location.replace({json.dumps(url)});\n")


def hand_over_to_browser(home: Home, url: str) -> Path:
    """Writes a page that opens `url`, provided that whoever answers there knows its token."""
    origin, _, token = url.partition("#")
    values = f"{origin}proof/{token[:NONCE_CHARACTERS]}", proof_of_token(token), url
    text = _HEAD + _UNANSWERED + _OPENING_SCRIPT % tuple(map(json.dumps, values))
    return _write_handover(home, f"{secrets.token_hex(8)}.html", text)


def proof_of_token(token: str) -> str:
    return hashlib.sha256(f"proof {token}".encode()).hexdigest()


def delete_handovers(home: Home, holding: str = "") -> None:
    """Deletes the handover files that hold this text. The next start retries any failure."""
    folder = home.path / "run"
    with contextlib.suppress(OSError):
        for path in [*folder.glob(f"{HANDOVER_PREFIX}*"), folder / "open.html"]:  # That is an earlier name.
            with contextlib.suppress(OSError):
                if holding.encode() in path.read_bytes():
                    home.delete_file(f"run/{path.name}")


def _write_handover(home: Home, name: str, text: str) -> Path:
    path = home.ensure_folder("run").absolute() / f"{HANDOVER_PREFIX}{name}"
    system.ensure_owner_only_file(path)
    path.write_text(text, "utf-8")
    return path
