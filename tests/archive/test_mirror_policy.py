"""Tests which collections a mirror chooses to hold, using made-up counts instead of ring relays."""

import math
from random import Random

import pytest

from lanternfish.archive import mirror_policy
from lanternfish.archive.mirror_policy import DemandEstimate, MirrorPolicy
from lanternfish.rendezvous.messages import TopicTally

DISK, SIZE = 1000, 100


class Shelf:
    """A model of a mirror's disk, which carries out each plan immediately."""

    def __init__(self, seed=1, **estimates):
        self.policy = MirrorPolicy(DISK, Random(seed))
        self.policy.estimates = estimates
        self.offered = dict.fromkeys(estimates, SIZE)
        self.held = {}
        self.deleted = 0

    def run(self, periods=1, kept=(), upload=math.inf):
        for _ in range(periods):
            plan = self.policy.plan_downloads_and_deletions(self.offered, self.held, kept, upload)
            self.deleted += sum(self.held.pop(key) for key in plan.drop)
            self.held |= {key: self.offered[key] for key in plan.take}
            assert sum(self.held.values()) <= self.policy.disk
        return set(self.held)


def seen(demand=0.0, seeders=5, public=0):
    return DemandEstimate(demand, seeders, public, seeders)


def many(name, count, *figures):
    return {f"{name}{n}": seen(*figures) for n in range(count)}


def test_the_scarce_come_first_but_leave_room_for_the_wanted():
    held = Shelf(**many("wanted", 20, 50), **many("scarce", 20, 0, 1)).run()
    assert len(held) == DISK // SIZE
    assert (
        sum("scarce" in key for key in held)
        == mirror_policy.DISK_FRACTION_FOR_RARE_COLLECTIONS * DISK // SIZE
        > 0
    )


def test_room_that_is_left_goes_to_the_scarce_and_to_nothing_else():
    shelf = Shelf(wanted=seen(3), idle=seen(0.1), lost=seen(90, 0), **many("scarce", 6, 0, 1))
    assert shelf.run() == set(shelf.offered) - {"idle", "lost"}


def test_it_prefers_what_other_mirrors_have_left():
    shelf = Shelf(**many("mirrored", 10, 20, 5, 1), **many("left", 10, 5))
    assert all("left" in key for key in shelf.run())


def test_claims_to_be_public_cannot_keep_it_from_what_is_wanted_most():
    assert "best" in Shelf(best=seen(500, 64, 60), **many("other", 20, 1)).run()


def test_it_takes_no_more_than_its_uplink_can_serve():
    assert len(Shelf(**many("wanted", 10, 10)).run(upload=25 * SIZE)) == 3


def test_only_a_much_better_newcomer_displaces_a_copy():
    shelf = Shelf(new=seen(0), **many("old", 10, 10))
    before = shelf.run()
    shelf.policy.estimates["new"].demand = 13
    assert shelf.run(50) == before
    shelf.policy.estimates["new"].demand = 30
    assert "new" in shelf.run() and shelf.deleted == SIZE


def test_the_last_copy_and_those_of_others_stay_whatever_is_wanted():
    shelf = Shelf(**many("old", 10, 1), **many("new", 10, 0))
    shelf.run()
    shelf.policy.estimates |= many("new", 10, 99) | {"old0": seen(0, 0), "old1": seen(0, 0)}
    del shelf.offered["old1"], shelf.offered["old2"]
    assert {key for key in shelf.run(200, kept={"old3"}) if "old" in key} == {"old0", "old1", "old3"}


def test_a_smaller_disk_is_kept_to_at_once():
    shelf = Shelf(**many("old", 10, 5))
    shelf.run()
    shelf.policy.disk = DISK // 2
    assert len(shelf.run()) == 5


@pytest.mark.parametrize("seed", range(5))
def test_no_figures_make_it_delete_more_than_its_turnover(seed):
    random, periods = Random(seed), 300
    shelf = Shelf(seed, **many("any", 60))
    shelf.offered = {key: random.randint(1, 3 * SIZE) for key in shelf.offered}
    for _ in range(periods):
        for key in shelf.offered:
            shelf.policy.estimates[key] = seen(random.random() ** 8 * 1e6, *random.choices(range(1, 5), k=2))
        shelf.run()
    assert 0 < shelf.deleted <= periods * mirror_policy.DELETE_FRACTION_PER_PERIOD * DISK + DISK


def test_one_reader_or_one_lying_relay_moves_it_little():
    reader, liar = DemandEstimate(), DemandEstimate()
    reader.update([TopicTally(3, 0, 1)] * 4, seeding=False, public=True)
    liar.update([TopicTally(3, 0, 0)] * 3 + [TopicTally(64, 64, 30_000)], seeding=False, public=True)
    assert reader.demand < mirror_policy.MIN_DOWNLOADS_PER_PERIOD / 5
    assert liar.demand < mirror_policy.MIN_DOWNLOADS_PER_PERIOD and (liar.seeders, liar.public) == (3, 0)


def test_it_does_not_count_itself_and_a_seeder_that_passes_changes_nothing():
    estimate = DemandEstimate()
    estimate.update([TopicTally(2, 1, 0)], seeding=True, public=True)
    assert (estimate.seeders, estimate.public) == (1, 0)
    estimate.update([TopicTally(4, 1, 0)], seeding=True, public=True)
    assert estimate.has_too_few_seeders(held=True) and not estimate.has_too_few_seeders(held=False)


def test_a_large_rescue_is_not_given_up_for_a_small_one_that_would_fit_its_share():
    shelf = Shelf(rescued=seen(0, 1), small=seen(0, 9), **many("best", 6, 50))
    shelf.offered |= {"rescued": 4 * SIZE, "small": SIZE // 2}
    before = shelf.run()
    shelf.policy.estimates["small"] = seen(0, 1)
    assert shelf.run(50) == before


def test_a_copy_that_can_never_be_deleted_does_not_hold_up_the_others():
    shelf = Shelf(**many("old", 10, 1))
    shelf.run()
    del shelf.offered["old0"]  # An unlisted copy is always the first to be tried.
    shelf.offered["new"], shelf.policy.estimates["new"], kept_until = SIZE, seen(50), 0
    for period in range(100):
        kept = ["old0"] if period < kept_until else []
        plan = shelf.policy.plan_downloads_and_deletions(shelf.offered, shelf.held, kept, math.inf)
        if plan.drop == ["old0"]:
            shelf.policy.refund_deletion("old0")
            kept_until = period + 6
        elif plan.drop:
            break
    assert plan.take == ["new"] and plan.drop != ["old0"]
