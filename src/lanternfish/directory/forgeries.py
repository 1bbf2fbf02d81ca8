"""Checks directories' signatures on messages that anybody may send, and stops checking for those who forge.

Only failures count, and by address, so no flood from elsewhere can shut a real directory out.
"""

from lanternfish.directory.keys import DirectoryKey
from lanternfish.host import Allowance, trim
from lanternfish.wire import Address

# Beyond these, whatever an address sends is taken for a forgery unread. A check takes about 0.1 ms.
FORGERIES_PER_S = 4
FORGERY_BURST = 8
MOST_FORGERS = 4096  # then the oldest is forgotten


class Forgeries:
    def __init__(self) -> None:
        self._forgers: dict[Address, Allowance] = {}

    def is_genuine(
        self, key: DirectoryKey, statement: bytes, signature: bytes, source: Address, now: float
    ) -> bool:
        allowance = self._forgers.get(source) or Allowance(FORGERY_BURST)
        if allowance.left(FORGERIES_PER_S, now) < 1:
            return False
        if key.signed(statement, signature):
            return True
        allowance.spend()
        self._forgers[source] = allowance
        trim(self._forgers, MOST_FORGERS)
        return False
