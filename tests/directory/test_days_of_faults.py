"""A simulated day with the production periods, and up to two random faults at once among the authorities.

To look for a new failure: DIRECTORY_SEEDS=100:200 pytest tests/directory/test_days_of_faults.py -n auto
"""

import os
from random import Random

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import (
    Federation,
    directory_client,
    fake_relay,
    key_of,
    records_of,
    run_to_second,
)
from lanternfish.directory import Side
from lanternfish.directory.consensus import SignatureSubject
from lanternfish.directory.messages import ConsensusPart, document_id
from lanternfish.directory.periods import DAY, HOUR, MINUTE, PRODUCTION_TIMINGS
from lanternfish.directory.records import records_by_relay_key
from tests.directory.test_attackers import only_to, serve, variant
from tests.directory.test_clock_slips import YEAR, set_clocks

SEEDS = range(*map(int, os.environ.get("DIRECTORY_SEEDS", "0:3").split(":")))
PERIOD = PRODUCTION_TIMINGS.consensus
CLOCK_ERRORS = (YEAR, -YEAR, DAY, HOUR, -HOUR, 7 * MINUTE, -45, 20)


class Day:
    """A federation and its faults. Each fault's method starts it, and returns the function that ends it."""

    def __init__(self, seed):
        self.random = Random(seed)
        self.federation = federation = Federation(seed, Weather(rtt=0.2, loss=0.02), relays=0, testing=False)
        self.sim = federation.sim
        # There are more relays on the seeder's side than it has guards, so that a new draw would show.
        self.lasting = [federation.relay(side=Side.SEED) for _ in range(8)]
        self.passing = federation.relay(side=Side.DOWNLOAD)
        federation.settled(HOUR).sim.run(PERIOD)
        self.seeder = federation.user(Side.SEED)
        self.sim.run(MINUTE)
        self.guards = self.guards_now()
        self.members, self.retired, self.spares = "abc", [], list("defghijklmnopqrstuvwxyz")
        self.files = [federation.network]
        self.backups = {name: [] for name in "abc"}
        self.documents, self.cheats, self.island, self.story = [], set(), set(), []
        self.sim.taps.append(self._route)
        self.held, self.departed = directory_client(self.lasting[0]).consensus, set()
        directory_client(self.lasting[0]).on_consensus.append(self._check_next_list)

    def guards_now(self):
        paths = self.seeder.node.circuit_manager(Side.SEED).paths
        paths.refresh_guards(self.sim.now)
        return {guard.key for guard in paths._guard_sample.members}

    def _route(self, sender, to, datagram, now):
        return (sender.address[0] in self.island) == (to[0] in self.island)

    def _check_next_list(self, consensus, now):
        before, after = (records_by_relay_key(one.records).keys() for one in (self.held, consensus))
        assert self.files.index(consensus.next_signers) >= self.files.index(self.held.next_signers), (
            self.story
        )
        is_handover = consensus.next_signers != self.held.next_signers
        assert is_handover or consensus.header.counter >= self.held.header.counter, self.story
        alive = {key_of(relay) for relay in self.federation.relays if relay.running}
        assert not (before - after) & alive, f"a live relay was dropped: {self.story}"
        assert not after & self.departed, f"a dead relay came back: {self.story}"
        assert after <= {key_of(relay) for relay in self.federation.relays}, self.story
        self.held, self.departed = consensus, self.departed | (before - after)

    def restart(self, name):
        self.federation.start(name, self.files[-1])

    def old_disk(self, name, machine):
        machine.kill()
        machine.memory = dict(self.random.choice(self.backups[name]))
        self.restart(name)
        if self.retired:  # The replaced authority is switched on again too, with its old file.
            self.retired[-1].restart()
        return lambda: [each.kill() for each in self.retired]

    def empty_disk(self, name, machine):
        machine.wipe()
        self.restart(name)

        def follow_the_advice():
            if not directory_client(machine).current and len(self.files) > 1:
                self.federation.start(name, self.files[-2])
                self.sim.run_until(lambda: directory_client(machine).current, PERIOD, 1)
                self.restart(name)

        return follow_the_advice

    def outage(self, name, machine):
        start, end = self.random.choice(
            [(machine.cut, machine.heal), (machine.kill, lambda: self.restart(name))]
        )
        start()
        return end

    def partition(self, name, machine):
        self.island.add(machine.address[0])
        return self.island.clear

    def clock_jump(self, name, machine):
        others = [self.federation.machines[each].clock_error for each in self.members]
        set_clocks([machine], self.random.choice(2 * [error for error in others if error] or CLOCK_ERRORS))
        if self.random.random() < 0.3:
            set_clocks([machine], self.random.choice(CLOCK_ERRORS))
        if self.random.random() < 0.3:
            self.restart(name)
        return lambda: set_clocks([machine], 0)

    def replacement(self, name, machine):
        new = self.spares.pop(0)
        if new not in self.federation.machines:
            self.federation.machines[new] = self.sim.machine(new, up=100 * MBIT, down=100 * MBIT)
        machine.kill()
        self.retired.append(machine)
        self.members, self.backups[new] = self.members.replace(name, new), []
        self.files.append(self.federation.network_of(self.members, testing=False))
        for each in self.members:
            self.restart(each)
        return lambda: None

    def hostility(self, name, machine):
        self.cheats.add(machine.node.authority.voting._secret.public.as_text)
        authority, random = machine.node.authority, self.random
        others = [self.federation.machines[each] for each in self.members if each != name]
        old = random.choice(self.documents)
        serve(machine, lambda ask: [ConsensusPart(b"", 2**40, document_id(old), random.randrange(2), 0, old)])
        authority.voting._catch_up.may_vote = lambda now: True
        authority.gossip.is_clock_outvoted = lambda now: False
        if random.random() < 0.5:
            authority.voting._opinion = lambda now: records_of(map(fake_relay, range(5)))
        set_clocks([machine], max((other.clock_error for other in others), key=abs))

        def gossip(message, now):
            seat = directory_client(machine).network.authority_index(authority.voting._secret.public)
            for victim in others if message.author == seat else ():
                is_two_faced = message.subject is SignatureSubject.VOTE and random.random() < 0.2
                told = variant(machine, message) if is_two_faced else message
                at = now + random.choice([0, 0, 0, 29.8, 59.8, PERIOD])
                machine.host.timer(lambda now, to=victim, told=told: only_to(machine, to, told, now), at)

        authority.gossip.broadcast = gossip

        def reform():
            set_clocks([machine], 0)
            self.restart(name)

        return reform

    def suffer(self):
        machines, random = self.federation.machines, self.random
        self.documents.append(self.held.encode_document())
        for name in self.members:
            self.backups[name].append(dict(machines[name].memory))
        repeatable = [self.old_disk, self.empty_disk, self.outage, self.partition, self.clock_jump]
        faults = random.sample([*repeatable, *repeatable, self.replacement, self.hostility], 2)
        # A replacement comes first, as it restarts the others. A hostile clock follows a wrong one.
        faults.sort(key=lambda fault: (fault != self.replacement, fault == self.hostility))
        ends = []
        for fault, name in zip(
            faults[: random.choice([1, 2, 2, 2])], random.sample(self.members, 2), strict=False
        ):
            self.sim.run(random.choice([0, random.uniform(0, PERIOD)]))
            self.story.append((round(self.sim.now), fault.__name__, name))
            ends.append((fault == self.empty_disk, fault(name, machines[name])))
        self.sim.run(random.uniform(1, random.choice([15, 150])) * MINUTE)
        for _, end in sorted(ends, key=lambda entry: entry[0]):
            end()
        self.story.append((round(self.sim.now), "calm"))

    def check_recovery(self):
        authorities = [self.federation.machines[name] for name in self.members]
        self.sim.run(3 * PERIOD)
        for authority in authorities:
            assert 0 <= directory_client(authority).status(self.sim.now).get("age_s", -1) < 700, self.story
        self.passing.kill()
        # The new relay has the oldest network file of which an authority still runs.
        running = set(self.files[-1].authorities)
        self.federation.network = next(file for file in self.files if running & set(file.authorities))
        self.passing = self.federation.relay(side=Side.DOWNLOAD)
        self.sim.run_until(lambda: self.passing.reported("ready"), 3 * PERIOD, 1)
        run_to_second(self.sim, PERIOD / 2)
        for machine in *authorities, *self.lasting:
            client = directory_client(machine)
            assert (client.consensus.header, client.network) == (self.held.header, self.files[-1]), self.story
            assert not client.consensus.lacks_handovers, self.story
        for authority in authorities:
            assert set(authority.node.status(self.sim.now)["caught_cheating"]) <= self.cheats, self.story
        assert self.guards_now() == self.guards, self.story


@pytest.mark.slow
@pytest.mark.parametrize("seed", SEEDS)
def test_lists_resume_and_nothing_forks_or_goes_back(seed):
    day = Day(seed)
    while day.sim.now < DAY:
        day.suffer()
        day.check_recovery()
