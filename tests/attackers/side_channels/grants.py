"""A peer switches a fast download on and off, sends every candidate a short burst, and reads its grant.

Without the fix, every user that sends anything is granted its part of the budget, which gives the other load
exactly. With it, the attacker must send so much that it could as well time its cells, as in `timed_bursts`.
"""

from contextlib import ExitStack
from unittest.mock import patch

from lanternfish.directory import Relay
from lanternfish.link.scheduling import grants, pace
from tests.attackers.side_channels.rig import Result, Setting
from tests.attackers.side_channels.timed_bursts import BURST_CELLS, Bursts, compare


def granted_spacings(bursts: Bursts) -> dict[Relay, float]:
    spacings: dict[Relay, float] = {}
    bursts.send(BURST_CELLS, lambda relay, link: spacings.update({relay: link.grant.granted_spacing}))
    return spacings


def attack(setting: Setting) -> Result:
    with ExitStack() as stack:
        if not setting.fixed:
            stack.enter_context(patch.object(grants, "HIDDEN_LOAD_FRACTION", 0))
            stack.enter_context(patch.object(pace, "STARTING_FRACTION", 0))
        return compare(setting, granted_spacings)
