"""A download's spare circuits avoid loaded relays, within bounds that a lying relay cannot stretch."""

from itertools import pairwise
from types import SimpleNamespace

from lab.rigs.rendezvous import URI, Downloader
from lab.world import World
from lanternfish.directory.client import middle_sets
from lanternfish.rendezvous.client import CircuitPool
from lanternfish.rendezvous.client.free_hops import MAX_REDRAWS, OVERLOADED_CLASS

HIDDEN = SimpleNamespace(public=False)


class Scene:
    """A reader's pool of spares, among relays that give the classes that a test chooses."""

    def __init__(self, class_of_number, relays=16):
        world = World(1, relays=relays, authorities=1)
        self.reader = reader = Downloader(world)
        self.sim, self.built = reader.sim, []
        self.sim.run_until(lambda: reader.node.directory_client.current)
        self.machines = {machine.address: machine for machine in world.relays}
        for number, machine in enumerate(world.relays):
            machine.node.circuit_table.load.load_class = lambda now, number=number: class_of_number(number)
        self.pool = CircuitPool(reader.host, reader.circuits)
        self.pool.collection = URI
        build = reader.circuits.build

        def record(*arguments, **named):
            self.built.append(build(*arguments, **named))
            return self.built[-1]

        reader.circuits.build = record
        self.in_use = [self.take([])]

    def take(self, in_use):
        for _ in range(200):
            self.pool.replenish(0, 1, self.sim.now)
            self.sim.run(0.1)
            if spare := self.pool.take_best_spare(HIDDEN, in_use, self.sim.now):
                return spare.circuit
        raise AssertionError("no spare became ready")

    def searches(self, count):
        """Yields each circuit that is taken, with all that were built for it."""
        for _ in range(count):
            self.built.clear()
            taken = self.take(self.in_use)
            yield taken, list(self.built)
            taken.close(self.sim.now)

    def until_a_rival_is_built(self):
        while True:
            self.built.clear()
            self.pool.replenish(0, 1, self.sim.now)
            self.sim.run_until(lambda: len(self.pool), step=0.01)
            if len(self.built) == 2:
                return self.built
            self.take([]).close(self.sim.now)


def every_third_is_full(number):
    return 6 * (number % 3 == 0)


def test_spares_avoid_loaded_relays_and_the_losers_are_closed():
    drawn = kept = 0
    for taken, built in Scene(every_third_is_full).searches(40):
        drawn += any(built[0].loads[1:])
        kept += any(taken.loads[1:])
        assert [circuit for circuit in built if not circuit.closed] == [taken]
    assert drawn >= 15 and kept <= drawn / 3


def test_a_good_middle_is_kept_and_a_search_is_bounded():
    searches = [built for _, built in Scene(lambda number: number % 8).searches(40)]
    assert max(map(len, searches)) == 1 + MAX_REDRAWS
    steps = [step for built in searches for step in pairwise(built)]
    assert sum(before.path[:2] == after.path[:2] for before, after in steps) >= len(steps) / 5
    # Only by chance does a last hop see a second middle, through which it could time the same guard.
    new_middles = [(before, after) for before, after in steps if before.path[1] != after.path[1]]
    assert sum(before.path[2] == after.path[2] for before, after in new_middles) <= len(new_middles) / 4


def test_nothing_more_is_built_where_relays_are_alike_or_all_overloaded():
    for class_of_number in (lambda number: 4), (lambda number: OVERLOADED_CLASS + number % 5):
        assert {len(built) for _, built in Scene(class_of_number).searches(10)} == {1}


def test_redrawn_middles_count_towards_the_limit_and_stay_padded(monkeypatch):
    monkeypatch.setattr(middle_sets, "FIRST_MIDDLES", 6)
    scene = Scene(every_third_is_full)
    searches = [built for _, built in scene.searches(30)]
    assert len({circuit.path[1] for built in searches for circuit in built}) <= 6
    steps = [step for built in searches for step in pairwise(built)]
    # A loaded middle is drawn again, and may come up again by chance. Only an idle one is kept.
    kept = [(one, other) for one, other in steps if not one.loads[1] and one.rtt > 0.6]
    assert kept and all(one.path[:2] == other.path[:2] and other.rtt > 0.6 for one, other in kept)


def test_a_download_with_no_connection_does_not_wait_for_a_rival():
    scene = Scene(every_third_is_full)
    spare, rival = scene.until_a_rival_is_built()
    assert scene.pool.take_best_spare(HIDDEN, scene.in_use, scene.sim.now) is None
    assert scene.pool.take_best_spare(HIDDEN, [], scene.sim.now).circuit is spare
    assert rival.closed


def test_a_rival_that_meets_a_dead_relay_leaves_the_spare():
    scene = Scene(every_third_is_full)
    spare, rival = scene.until_a_rival_is_built()
    dead = next(relay for relay in reversed(rival.path) if relay not in spare.path)
    scene.machines[dead.address].kill()
    began = scene.sim.now
    assert scene.take(scene.in_use) is spare
    assert rival.closed and scene.sim.now < began + 2.5


def test_closing_the_pool_closes_its_rivals():
    scene = Scene(every_third_is_full)
    circuits = scene.until_a_rival_is_built()
    scene.pool.close(scene.sim.now)
    assert all(circuit.closed for circuit in circuits)
