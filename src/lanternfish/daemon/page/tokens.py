"""The tokens that admit programs and browser tabs to the API. All of them end with the daemon.

Every address of the page has its own token. A program can use that token for as long as the daemon runs. A
browser records addresses in its history, so the first tab that opens an address spends its token, and gets
one in exchange that never appears in an address.
"""

import hmac
import secrets
import threading
from typing import NamedTuple

from lanternfish.host.bounds import evict_oldest_entries

# The most clicked links that wait for their tab. Beyond this, the oldest address opens the page without its
# link.
MAX_WAITING_LINKS = 64


class Admission(NamedTuple):
    """What a tab receives when it connects."""

    token: str  # With this token, the tab connects again after a reload.
    link: str | None  # The link or invitation that the user clicked, which the tab asks about.


class Tokens:
    """Issues and checks tokens. Any thread may call it."""

    def __init__(self) -> None:
        self._key = secrets.token_bytes(32)
        self._token_of_tabs = secrets.token_hex(24)
        self._lock = threading.Lock()
        self._spent: set[str] = set()  # It grows only when the owner opens the page.
        self._links: dict[str, str] = {}

    def issue_for_address(self, link: str | None = None) -> str:
        token = self._signed(secrets.token_hex(8))
        if link:
            with self._lock:
                self._links[token] = link
                evict_oldest_entries(self._links, MAX_WAITING_LINKS)
        return token

    def admits_program(self, token: str) -> bool:
        return is_same_secret(token, self._signed(token[:16])) and token not in self._spent

    def admit_tab(self, tokens: list[str]) -> Admission | None:
        """Admits a tab that presents an address's token, which is then spent, or the token of an open tab."""
        with self._lock:
            for token in tokens:
                if self.admits_program(token):
                    self._spent.add(token)
                    return Admission(self._token_of_tabs, self._links.pop(token, None))
                if is_same_secret(token, self._token_of_tabs):
                    return Admission(self._token_of_tabs, None)
        return None

    def mac(self, purpose: str, text: str) -> str:
        """Returns a code for `text` that only this daemon can compute, and that does not reveal the text."""
        return hmac.digest(self._key, _bytes(f"{purpose} {text}"), "sha256")[:16].hex()

    def _signed(self, nonce: str) -> str:
        return nonce + self.mac("token", nonce)


def is_same_secret(given: str, secret: str) -> bool:
    return hmac.compare_digest(_bytes(given), _bytes(secret))


def _bytes(text: str) -> bytes:
    return text.encode(errors="replace")
