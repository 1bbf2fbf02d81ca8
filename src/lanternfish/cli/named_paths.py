"""Says so if a disk that the command line names does not answer, wherever the command is waiting for it."""

import threading
from typing import Any

import click

from lanternfish.cli.output import print_notice
from lanternfish.system import ask_disk

# A command that still runs after this long asks each disk that it names, and gives it as long to answer.
PATIENCE_S = 10


class WatchedPath(click.Path):
    """A `click.Path` whose disk is watched from before it is first touched."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        return super().convert(watched(value), param, ctx)


def watched(path: str) -> str:
    """The type of a parameter that names a path, and leaves it unchecked."""
    if context := click.get_current_context(silent=True):
        if __name__ not in context.meta:
            context.meta[__name__] = watch = _Watch()
            context.find_root().call_on_close(watch.timer.cancel)
        context.meta[__name__].paths.append(path)
    return path


class _Watch:
    def __init__(self) -> None:
        self.paths: list[str] = []
        self.timer = threading.Timer(PATIENCE_S, self._name_a_silent_disk)
        self.timer.daemon = True
        self.timer.start()

    def _name_a_silent_disk(self) -> None:
        for path in self.paths:
            (asking := threading.Thread(target=ask_disk, args=(path,), daemon=True)).start()
            asking.join(PATIENCE_S)
            if asking.is_alive() and not self.timer.finished.is_set():
                disk = f"The disk that holds {path}"
                print_notice(f"Still waiting. {disk} has not answered. Check it and its connection.")
                return
