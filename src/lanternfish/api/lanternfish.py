"""Sharing, getting and opening, as calls that block."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Self

from lanternfish.api.background import Background
from lanternfish.api.remote_file import RemoteFile
from lanternfish.client.client import Limits
from lanternfish.client.events import Progress, Waiting
from lanternfish.client.transfers import ResumeData, Transfer
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused
from lanternfish.session.local import vet
from lanternfish.session.network_file import read_network

StrPath = str | os.PathLike[str]


class Lanternfish:
    """A node in this process. Any thread may use it, and several at once."""

    def __init__(
        self,
        home: StrPath | None = None,
        network: StrPath | None = None,
        *,
        limits: Limits | None = None,
        patience: float | None = None,
    ) -> None:
        """The home and the network file are by default those that the commands would use.

        A call raises TimeoutError once it has got no further for `patience` seconds. By default it waits.
        """
        home = home or os.environ.get("LANTERNFISH_HOME")
        network = network or os.environ.get("LANTERNFISH_NETWORK")
        self._home = Home(Path(home) if home else None)
        self._patience = patience
        joined = read_network(self._home, Path(network) if network else None)
        self._background = Background(self._home, joined, limits or Limits())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stops seeding. Unfinished downloads resume when they are next asked for."""
        self._background.close()

    def share(self, path: StrPath, *, public: bool = False) -> str:
        """Seeds a file or folder in place until `close`. Returns its link, once others can find it."""
        link = self._perform(ResumeData("share", os.path.abspath(path), public=public), None).link
        assert link
        return link

    def get(
        self,
        link: str,
        to: StrPath = ".",
        *,
        progress: Callable[[Progress], object] | None = None,
        seed: bool = False,
        replace: str | None = None,
    ) -> Path:
        """Downloads into a folder, and returns what was saved. `progress` is called in the caller's thread.

        `replace` names the download in that folder of which this is a new edition.
        """
        asked = ResumeData("get", os.path.abspath(to), _checked(link), seed=seed, replace=replace)
        saved = self._perform(asked, progress).saved
        assert saved
        return Path(saved)

    def open(self, link: str, path: str | None = None) -> RemoteFile:
        """One file, by its path in the collection. Only what is read is fetched, and a little beyond."""
        return RemoteFile(self._background, _checked(link), path, self._patience)

    def _perform(self, asked: ResumeData, progress: Callable[[Progress], object] | None) -> ResumeData:
        vet(asked, self._home)
        background, client = self._background, self._background.client
        transfer = background.call(lambda now: client.add(asked, now))
        told: Progress | None = None

        def news(now: float) -> Progress | ResumeData | None:
            if transfer.error:
                raise Refused(transfer.error)
            if not (transfer.settled or client.task(transfer.id)):
                raise Refused("Another thread, which had asked for the same, has given it up.")
            latest = next((event for event in transfer.recap() if isinstance(event, Progress)), None)
            return latest if latest != told else transfer.resume_data if transfer.settled else None

        def cause(now: float) -> str | None:
            return next((e.cause for e in client.recap(transfer, now) if isinstance(e, Waiting)), None)

        try:
            while isinstance(found := background.wait(news, self._patience, cause), Progress):
                told = found
                if progress:
                    progress(found)
        except BaseException:
            background.post(lambda now: self._forget(transfer, now))
            raise
        if not found.visibility:  # so that the same link can be got again, to somewhere else
            background.call(lambda now: self._forget(transfer, now))
        return found

    def _forget(self, transfer: Transfer, now: float) -> None:
        if self._background.client.task(transfer.id) is transfer:
            self._background.client.remove(transfer, now, withdraw=False)


def _checked(link: str) -> str:
    try:
        return str(ShareUri.parse(link))
    except ValueError as error:
        raise Refused(str(error)) from None
