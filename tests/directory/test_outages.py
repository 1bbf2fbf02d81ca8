"""A user whose guards and spares have all died goes on before the next list, if the authorities agree."""

import pytest

from lab import MBIT
from lab.rigs.changeover import RealWorld
from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lab.world import Original
from lanternfish.directory import Side
from lanternfish.directory.authority.outage_reports import OutageReports
from lanternfish.directory.client import PathSelector
from lanternfish.directory.client.guards import GuardFault
from lanternfish.directory.messages import RELAYS_PER_OUTAGE_PAGE, OutagePage
from lanternfish.directory.records import MAX_RELAYS_IN_CONSENSUS
from lanternfish.link import MAX_MESSAGE_BYTES
from lanternfish.wire import Reader

FILM = Original.make("film", [3_000_000])


class Scene:
    """A download from a public seeder, soon after a list with seventeen relays of the download side."""

    def __init__(self, seed: int = 1, into_period_s: float = 30) -> None:
        self.world = world = RealWorld(seed, 0)
        self.sim, self.entries = world.sim, [world.relay(side=Side.DOWNLOAD) for _ in range(17)]
        for _ in range(8):
            world.relay(side=Side.SEED)
        world.wait_for_list()
        world.seeder(FILM, public=True, up=MBIT)
        self.sim.run(into_period_s)
        self.reader = world.downloader(FILM)
        self.sim.run_until(lambda: self.reader.verified)
        paths = self.reader.machine.node.circuit_manager(Side.DOWNLOAD).paths
        known = {relay.address for relay in (*paths.sample, *paths.spare_guards(self.sim.now))}
        self.known = [relay for relay in self.entries if relay.address in known]


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "into_period_s"), [(1, 30), (2, 55), (3, 70)])
def test_a_download_moves_to_the_last_relay_of_its_side_within_two_minutes(seed, into_period_s):
    scene = Scene(seed, into_period_s)
    survivor = next(relay for relay in scene.entries if relay not in scene.known)
    for relay in scene.entries:
        if relay is not survivor:
            relay.kill()
    serial = scene.world.signed.serial
    scene.sim.run(10)
    before = scene.reader.verified
    scene.sim.run_until(lambda: scene.reader.verified > before, 110, step=0.5)
    assert scene.world.signed.serial == serial


def test_only_the_last_guards_word_on_dead_relays_stands_for_long():
    relays = [fake_relay(number) for number in range(40)]
    offline = OfflineDirectoryClient(relays)
    paths = PathSelector(offline.host, offline.directory_client, Side.DOWNLOAD)
    first, *others = paths.sampled_guards(0)
    dead = [relay for relay in relays if relay.side is Side.SEED][:15]
    for relay in dead:
        paths.on_relay_failed(relay, 0)

    def dead_hops():
        return sum(hop in dead for _ in range(50) for hop in paths.path_from_guard(first, 60))

    for guard in others:
        assert dead_hops()
        paths.guards.take_out_of_use(guard.id, GuardFault.SILENT, 0)
    assert not dead_hops()


@pytest.mark.slow
def test_a_provider_that_blocks_them_gains_no_draw_even_with_one_lying_authority():
    def pass_unless_blocked(sender, to, *_):
        if sender is scene.reader.machine:
            contacted.add(to)
        return sender is not scene.reader.machine or to not in blocked

    scene, contacted = Scene(), set()
    blocked, keys = (
        {relay.address for relay in scene.known},
        {one.node.links.public_key for one in scene.known},
    )
    liar = scene.world.authorities[0].node
    OutageReports(liar.host, liar.links, liar.authority.directory_client, keys.__contains__)
    scene.sim.taps.append(pass_unless_blocked)
    scene.sim.run(400)
    assert contacted & {relay.address for relay in scene.world.relays} == blocked


def test_the_longest_list_takes_two_pages():
    flags = [place % 7 == 0 for place in range(MAX_RELAYS_IN_CONSENSUS)]
    halves = flags[:RELAYS_PER_OUTAGE_PAGE], flags[RELAYS_PER_OUTAGE_PAGE:]
    pages = [OutagePage.of(bytes(32), number, half).encode() for number, half in enumerate(halves)]
    assert max(map(len, pages)) <= MAX_MESSAGE_BYTES
    places = [place for page in pages for place in OutagePage.read(Reader(page)).silent_places]
    assert places == [*range(0, MAX_RELAYS_IN_CONSENSUS, 7)]
