"""As `slow_handshakes`, with more HELLOs than the middles send cookies for, so that guards repeat theirs.

A guard cannot tell a repeated handshake from a link that needs no padding. Without the fix, the seeder has a
padded mesh of middles.
"""

from contextlib import nullcontext
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.link import CELL_WIRE_BYTES
from tests.attackers.side_channels.long_links import rank
from tests.attackers.side_channels.rig import Hunt, Result, Setting, running
from tests.attackers.side_channels.slow_handshakes import time_after_floods

FLOOD = 0.6  # of each middle's uplink, and so 15% of its downlink


@patch.object(Hunt, "patience_s", 8)  # Circuits take longer while their handshakes are being lost.
def attack(setting: Setting) -> Result:
    with nullcontext() if setting.fixed else mesh(), running(setting) as net:
        hunt = time_after_floods(net, setting, lambda middle: FLOOD * middle.capacity / CELL_WIRE_BYTES)
        return rank(net, hunt, setting, lambda rtt: rtt)
