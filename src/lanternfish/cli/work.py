"""A user's node for the commands that work beside the daemon, held to the same limits as it is."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Protocol

from lanternfish.cli.options import Common
from lanternfish.cli.process import Process
from lanternfish.cli.remote import Remote
from lanternfish.runtime import Refused

if TYPE_CHECKING:
    from lanternfish.client.client import Limits


class Part(Protocol):
    def close(self, now: float) -> None: ...


class Work:
    def __init__(self, common: Common, process: Process, limits: "Limits") -> None:
        from lanternfish.node.user import UserNode
        from lanternfish.runtime.traffic_meter import TrafficMeter

        limits = Remote(common).completes(limits)
        self.user = UserNode(process.host, process.network, process.driver.now())
        self.user.limit(limits.upload, limits.download)
        self._process = process
        self._meter = TrafficMeter(process.driver, common.home, "user", limits.monthly, self._follow_meter)
        process.callback(self._meter.close)
        self._begin: Callable[[float], Sequence[Part]] | None = None
        self._parts: Sequence[Part] = ()
        self._lasting = False
        self._refusal: str | None = None

    def run(self, begin: Callable[[float], Sequence[Part]], *, lasting: bool) -> None:
        """Returns after `finish` or a signal. At the month's limit, the parts that `begin` made are closed.

        Lasting work then waits, and begins again in the next month. Any other raises Refused.
        """
        self._begin, self._lasting = begin, lasting
        self._follow_meter(self._process.driver.now())
        self._process.run(self.user, on_signal=self.finish)
        if self._refusal:
            raise Refused(self._refusal)

    def finish(self, now: float) -> None:
        self._begin = None
        self._close_parts(now)
        self._process.finish(now)

    def _follow_meter(self, now: float) -> None:
        if not self._begin:
            return
        if not (wait := self._meter.wait(now)):
            self._parts = self._begin(now)
        elif self._lasting:
            self._close_parts(now)
            self._process.host.report("waiting", **wait)
        else:
            self._refusal = f"Stopped, since {wait['cause']}"
            self.finish(now)

    def _close_parts(self, now: float) -> None:
        parts, self._parts = self._parts, ()
        for part in parts:
            part.close(now)
