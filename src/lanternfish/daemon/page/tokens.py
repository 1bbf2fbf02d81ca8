"""The tokens that admit programs and browser tabs to the API. All of them end with the daemon.

Every address of the page has its own token. A program can use that token for as long as the daemon runs. A
browser records addresses in its history, so the first tab that opens an address spends its token, and gets
one in exchange that never appears in an address. A tab stores that token only as it is unloaded, in case this
is a reload, and the token ends soon afterwards. So no lasting token reaches the browser's profile.
"""

import hmac
import math
import secrets
import threading
import time
from typing import NamedTuple

from lanternfish.daemon.bookmark import NONCE_CHARACTERS
from lanternfish.host.bounds import evict_oldest_entries

# The most clicked links that wait for their tab. Beyond this, the oldest address opens the page without its
# link.
MAX_WAITING_LINKS = 64
RELOAD_WITHIN_S = 30.0  # A tab's token ends this long after its connection.


class Admission(NamedTuple):
    """What a tab receives when it connects."""

    token: str  # With this token, the tab connects again after a reload.
    link: str | None  # The link or invitation that the user clicked, which the tab asks about.


class Tokens:
    """Issues and checks tokens. Any thread may call it."""

    def __init__(self) -> None:
        self._key = secrets.token_bytes(32)
        self._tabs: dict[str, float] = {}  # When each tab's token ends.
        self._lock = threading.Lock()
        self._spent: set[str] = set()  # It grows only when the owner opens the page.
        self._links: dict[str, str] = {}

    def issue_for_address(self, link: str | None = None) -> str:
        token = self.token_with_nonce(secrets.token_hex(NONCE_CHARACTERS // 2))
        if link:
            with self._lock:
                self._links[token] = link
                evict_oldest_entries(self._links, MAX_WAITING_LINKS)
        return token

    def admits_program(self, token: str) -> bool:
        is_ours = is_same_secret(token, self.token_with_nonce(token[:NONCE_CHARACTERS]))
        return is_ours and not self.is_spent(token)

    def is_spent(self, token: str) -> bool:
        return token in self._spent

    def admit_tab(self, tokens: list[str]) -> Admission | None:
        """Admits a tab that presents an address's token, which is then spent, or its own after a reload."""
        with self._lock:
            self._tabs = {token: end for token, end in self._tabs.items() if end > time.monotonic()}
            for token in tokens:
                if self.admits_program(token):
                    self._spent.add(token)
                elif not any(is_same_secret(token, one) for one in self._tabs):
                    continue
                self._tabs[own := secrets.token_hex(24)] = math.inf
                return Admission(own, self._links.pop(token, None))
        return None

    def end_tab(self, token: str) -> None:
        with self._lock:
            self._tabs[token] = time.monotonic() + RELOAD_WITHIN_S

    def mac(self, purpose: str, text: str) -> str:
        """Returns a code for `text` that only this daemon can compute, and that does not reveal the text."""
        return hmac.digest(self._key, _bytes(f"{purpose} {text}"), "sha256")[:16].hex()

    def token_with_nonce(self, nonce: str) -> str:
        return nonce + self.mac("token", nonce)


def is_same_secret(given: str, secret: str) -> bool:
    return hmac.compare_digest(_bytes(given), _bytes(secret))


def _bytes(text: str) -> bytes:
    return text.encode(errors="replace")
