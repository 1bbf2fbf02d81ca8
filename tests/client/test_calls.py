"""A publisher whose uplink a crowd has filled calls its mirrors, which spend only their allowance on that."""

from random import Random

import pytest

from lab import MBIT
from lab.rigs.mirrors import Mirror, Publisher
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.archive.mirror_policy import DAY_S, DemandEstimate, MirrorPolicy
from lanternfish.archive.notices import CALL_LIFETIME_HOURS, CERTAIN, HOUR_S, Notice
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.tasks.announcing import announce_record
from lanternfish.library import keys
from lanternfish.swarm.upload.crowds import CROWDED_AFTER_S, MIN_CROWD, Crowds
from lanternfish.wire import Malformed

SIZE = 2_000_000
OLD, NEWS = Original.make("old", [SIZE]), Original.make("news", [SIZE])


class Scene:
    """Mirrors that are full of an old collection when a new one is published, and next choose in hours."""

    def __init__(self, folder, mirrors):
        self.world = world = World(1, ROUGH_WITHOUT_JITTER, relays=10)
        self.publisher = Publisher(world, folder / "publisher")
        self.publisher.publish(OLD)
        options = {"public": True, "limit": 3 * SIZE // 2}
        self.mirrors = [
            Mirror(world, self.publisher.link, folder / str(n), **options) for n in range(mirrors)
        ]
        for mirror in self.mirrors:
            mirror.role._curator._period = 4 * HOUR_S
        world.sim.run_until(lambda: all(mirror.serves(OLD) for mirror in self.mirrors), 120)
        self.publisher.publish(OLD, NEWS)
        self.signer = keys.load_or_create_signer(self.publisher.client.library.home)

    def announce_call(self, signer, hours_ago=0, chance=CERTAIN):
        node = self.world.seeder().machine.node
        hour = int(node.host.unix_time(self.world.sim.now) // HOUR_S) - hours_ago
        announce_record(node, signer.uri, Notice.sign(signer, hour, bytes(8), NEWS.uri.info_hash, chance))


def test_a_full_mirror_makes_room_for_a_crowd_and_offers_its_pieces_as_they_arrive(tmp_path):
    def is_offering_early(mirror):
        download = mirror.role.arriving.get(NEWS.uri)
        return download and not download.background and download.seeding and download.seeding.findable

    scene = Scene(tmp_path, mirrors=1)
    sim, [mirror], node = scene.world.sim, scene.mirrors, scene.publisher.client.user_node
    node.set_rate_limits(MBIT, None)
    crowd = [scene.world.downloader(NEWS) for _ in range(MIN_CROWD + 1)]
    sim.run_until(lambda: scene.publisher.call("mirrors")["calling_for"] == ["news"], 40, step=1)
    sim.run_until(lambda: is_offering_early(mirror), 60)
    sim.run_until(lambda: all(reader.saved_at for reader in crowd), 120)
    assert mirror.role.served.total_bytes > SIZE and not mirror.has(OLD)
    sim.run_until(lambda: mirror.has(NEWS), 30)
    sim.run_until(lambda: not scene.publisher.call("mirrors")["calling_for"], 40, step=1)


def test_a_mirror_ignores_calls_that_are_old_or_meant_for_others_or_signed_by_another_key(tmp_path):
    scene = Scene(tmp_path, mirrors=1)
    scene.announce_call(scene.signer, hours_ago=CALL_LIFETIME_HOURS + 1)
    scene.announce_call(scene.signer, chance=0)
    scene.announce_call(CatalogueSigner.certify_working_key(scene.signer.secret, bytes(32), 0, 0))
    scene.world.sim.run(45)
    assert scene.mirrors[0].serves(OLD)
    scene.announce_call(scene.signer)
    scene.world.sim.run_until(lambda: scene.mirrors[0].serves(NEWS), 45)


def test_a_restart_does_not_renew_the_allowance_for_calls(tmp_path):
    scene = Scene(tmp_path, mirrors=1)
    [mirror], sim = scene.mirrors, scene.world.sim
    scene.announce_call(scene.signer)
    sim.run_until(lambda: mirror.serves(NEWS), 45)
    mirror.machine.kill(), mirror.machine.restart()
    mirror.role._curator._period = 4 * HOUR_S
    sim.run_until(lambda: mirror.serves(NEWS), 45)
    sim.run(20)
    mirror.role._curator._called_until.clear()
    answers = []
    mirror.machine.node.host.spawn(
        mirror.role._curator.answer_call(OLD.uri), lambda *end: answers.append(end)
    )
    sim.run_until(lambda: answers, 45)
    assert answers == [(False, None)] and mirror.has(NEWS)


def test_no_call_makes_a_mirror_delete_or_stop_serving_the_last_copy(tmp_path):
    scene = Scene(tmp_path, mirrors=1)
    [mirror], sim = scene.mirrors, scene.world.sim
    scene.world.seeder(OLD, NEWS)
    sim.run_until(lambda: NEWS.uri in mirror.role.listed, 60)
    scene.publisher.kill()
    scene.announce_call(scene.signer)
    sim.run_until(lambda: mirror.machine.reported("kept") or not mirror.serves(OLD), 200)
    assert mirror.has(OLD) and mirror.serves(OLD) and not mirror.has(NEWS)


def test_only_the_catalogues_keys_can_sign_a_notice():
    own, other = (CatalogueSigner.from_master_key(bytes([n]) * 32) for n in range(2))
    working = CatalogueSigner.certify_working_key(own.secret, bytes([9]) * 32, 0, 600)
    for signer in own, working:
        call = Notice.sign(signer, 7, bytes(8), NEWS.uri.info_hash, 5)
        record = call.encode()
        assert Notice.decode(own.uri, record) == call
        for forged, uri in (record, other.uri), (record[:25] + b"\xff" + record[26:], own.uri):
            with pytest.raises(Malformed):
                Notice.decode(uri, forged)


def test_calls_spend_one_disk_at_once_and_then_a_tenth_a_day_and_spare_the_scarce():
    policy, held = MirrorPolicy(100, Random(1)), dict.fromkeys(range(10), 10)
    policy.estimates = {key: DemandEstimate(key, seeders=1 if key < 3 else 5) for key in held}
    assert policy.plan_for_call(90, held, held, (), 0) is None
    assert policy.plan_for_call(25, held, held, [3], 0) == [2, 4, 5]
    answered = [
        day
        for day in range(10)
        for _ in range(20)
        if policy.plan_for_call(10, held, held, (), day * DAY_S + day)
    ]
    assert answered == [0] * 7 + [*range(1, 10)]


@pytest.mark.parametrize(
    ("leavers", "seeders", "full_s", "is_crowd"),
    [
        (MIN_CROWD, MIN_CROWD - 1, CROWDED_AFTER_S, True),
        (MIN_CROWD, MIN_CROWD, CROWDED_AFTER_S, False),
        (MIN_CROWD - 1, 0, CROWDED_AFTER_S, False),
        (100, 0, CROWDED_AFTER_S - 1, False),
    ],
)
def test_a_crowd_is_several_readers_who_mostly_do_not_seed_and_fill_the_uplink(
    leavers, seeders, full_s, is_crowd
):
    crowds = Crowds()
    crowds.review([("news", False)] * leavers + [("news", True)] * seeders, True, full_s)
    assert crowds.sizes == ({"news": leavers} if is_crowd else {})
