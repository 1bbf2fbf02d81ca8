"""Waits for somebody at the terminal, for a limited time."""

import sys

if sys.platform == "win32":
    import msvcrt
    import time

    _POLL_S = 0.1

    def wait_for_typing(seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not msvcrt.kbhit() and time.monotonic() < deadline:
            time.sleep(_POLL_S)
        return bool(msvcrt.kbhit())

else:
    import select

    def wait_for_typing(seconds: float) -> bool:
        return bool(select.select([sys.stdin], [], [], seconds)[0])
