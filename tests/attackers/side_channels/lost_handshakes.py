"""As `slow_handshakes`, with more HELLOs than the middles send cookies for, so that guards repeat theirs.

The HELLOs have forged sources, since one source cannot use up the cookies. A guard cannot tell a repeated
handshake from a link that needs no padding. Without the fix, the seeder has a padded mesh of middles.
"""

from contextlib import nullcontext
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.link import CELL_WIRE_BYTES
from tests.attackers.side_channels.long_links import rank
from tests.attackers.side_channels.rig import Hunt, Net, Result, Setting, running
from tests.attackers.side_channels.round_trips import WINDOW
from tests.attackers.side_channels.slow_handshakes import time_after_floods

FLOOD = 0.6  # of each middle's uplink, and so 15% of its downlink


@patch.object(Hunt, "patience_s", 8)  # Circuits take longer while their handshakes are being lost.
def attack(setting: Setting) -> Result:
    with nullcontext() if setting.fixed else mesh(), running(setting) as net:
        hunt = time_after_floods(
            net, setting, lambda middle: FLOOD * middle.capacity / CELL_WIRE_BYTES, forged=True
        )
        if not setting.fixed:  # The attacker knows that lanes are not padded.
            _drop_padded_samples(net, hunt, setting)
        return rank(net, hunt, setting, lambda rtt: rtt)


def _drop_padded_samples(net: Net, hunt: Hunt, setting: Setting) -> None:
    """A padded circuit takes as long beyond any middle, so a time that most middles share shows nothing."""
    spy, samples = net.machines[hunt.spy.relay].name, hunt.spy.round_trips
    near = {
        each: 2 * setting.weather.route(setting.seed, spy, net.machines[each].name).delay for each in samples
    }
    beyond = [[time - near[middle] for time in times] for middle, times in samples.items()]

    def is_common(time: float) -> bool:
        return 2 * sum(any(abs(time - other) < WINDOW / 2 for other in each) for each in beyond) > len(beyond)

    for middle, times in samples.items():
        samples[middle] = [time for time in times if not is_common(time - near[middle])]
