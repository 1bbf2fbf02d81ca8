"""A peer with one relay strips a seeder's padding, by slowing the handshakes that its guards measure by.

A trickle of HELLOs makes each middle ask for cookies, so that a handshake takes two round trips. Without the
fix, a guard takes that for the link's round trip and pads too little, for the next four minutes. The fix does
not help against `lost_handshakes`. Only downloaders rely on padding now, so the victim here is a seeder with
a padded mesh in place of its lanes.
"""

from collections.abc import Callable
from contextlib import nullcontext
from itertools import cycle
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.directory import Relay, Side
from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.link.encrypted import handshake
from lanternfish.link.encrypted.acceptor import COOKIE_UPLINK_FRACTION
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.relay.next_hops import REMEMBERED_HANDSHAKE_LIFETIME_S
from lanternfish.relay.padding import PADDED_RTT_S
from tests.attackers.side_channels.long_links import rank
from tests.attackers.side_channels.rig import Hunt, Net, Result, Setting, running

HELLOS_PER_S = 300  # at each middle, which is 3 Mbit/s, unless it could not send that many cookies
FLOOD_TIME, HEAD_START = 16, 5  # the middle's burst of handshakes must be spent before the seeder builds
MEETINGS = 200
NOWHERE = "198.51.100.1", 7000


def attack(setting: Setting) -> Result:
    whole_handshake = patch.object(OutgoingLink, "_note_answer", _only_replies)
    with mesh(), running(setting) as net, nullcontext() if setting.fixed else whole_handshake:
        hunt = time_after_floods(net, setting, _trickle)
        return rank(net, hunt, setting, lambda rtt: max(rtt, PADDED_RTT_S - rtt))


def _trickle(middle: Relay) -> float:
    return min(HELLOS_PER_S, COOKIE_UPLINK_FRACTION * middle.capacity / CELL_WIRE_BYTES)


def _only_replies(link: OutgoingLink, now: float) -> None:
    link._first_answer_after = now - link._keyed_at


def time_after_floods(
    net: Net, setting: Setting, rate: Callable[[Relay], float], forged: bool = False
) -> Hunt:
    """Finds the middles, and floods them with HELLOs whenever the guards' handshakes have lapsed."""
    sim, hunt = net.sim, Hunt(net, Side.SEED)
    end = sim.now + setting.seconds
    hunt.provoke(MEETINGS // 2, gap=0.05)
    middles = list(hunt.spy.round_trips)
    hunt.spy.round_trips.clear()
    while sim.now + REMEMBERED_HANDSHAKE_LIFETIME_S < end:
        sim.run(REMEMBERED_HANDSHAKE_LIFETIME_S)
        for middle in middles:
            _flood(net, middle, rate(middle), forged)
        sim.run(HEAD_START)
        hunt.provoke(MEETINGS, gap=0.05)
        hunt.provoke(MEETINGS, gap=0.05)
    return hunt


def _flood(net: Net, relay: Relay, rate: float, forged: bool) -> None:
    sim, machine = net.sim, net.machines[relay]
    # Only its outer MAC is right, which anybody can make.
    hello = handshake.pad_to_cell_size(
        handshake.encode_link_hello(relay.key, bytes(handshake.NOISE_MESSAGE_SIZE), b""), sim.random
    )
    end = sim.now + FLOOD_TIME
    netblocks = cycle(f"{second}.{third}" for second in (18, 19) for third in range(256))

    def send(now: float) -> None:
        source = (f"198.{next(netblocks)}.1", NOWHERE[1]) if forged else NOWHERE
        sim.inject(hello, source, machine)
        if now < end:
            timer.set(now + 1 / rate)

    timer = machine.host.timer(send, sim.now)
