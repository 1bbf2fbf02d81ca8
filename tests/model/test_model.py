"""A brief run of the model-based test, its planted bugs, and the defects that it has found."""

from unittest.mock import call

import pytest

from tests.archive.plans import confirmation
from tests.model.base import FULL_BEFORE, Violation, tally
from tests.model.bugs import BUGS
from tests.model.machine import SCENES, explore, play
from tests.model.sharing import Sharing

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")  # by a killed daemon


# These scenes have five daemons, and one lives through minutes of absence.
MARKS = {"withdrawing": pytest.mark.timeout(1800), "returning": pytest.mark.timeout(3600)}


@pytest.mark.slow
@pytest.mark.parametrize("scene", [pytest.param(scene, marks=MARKS.get(scene, ())) for scene in SCENES])
def test_the_invariants_hold_after_every_step(scene):
    explore(SCENES[scene], runs=10, number=0)


@pytest.mark.parametrize("name", BUGS)
def test_the_model_notices_a_planted_bug(name):
    bug = BUGS[name]
    play(bug.scene, *bug.steps)
    with bug.plant(), pytest.raises(Violation, match=bug.complaint):
        play(bug.scene, *bug.steps)


def test_a_description_goes_with_its_file_and_the_others_return():
    play(
        "describing",
        call.describe("box-1/diary.txt", by_spreadsheet=True),
        call.describe("box-1/tape.wav", by_spreadsheet=False),
        call.exclude("box-1/diary.txt"),
        call.kill(),
        call.publish_again(),
        call.clear("box-1/tape.wav"),
        call.exclude("box-2/face.bmp"),
        call.publish_again(),
    )


def test_a_refused_unsubscription_leaves_an_awaited_catalogue_listed():
    play(
        "mirroring",
        call.subscribe_or_unsubscribe("harbour", fault=None),
        call.subscribe_or_unsubscribe("harbour", fault=FULL_BEFORE),
    )


def test_an_update_that_was_killed_before_its_exchange_loses_no_file_to_a_later_one():
    play(
        "competing",
        call.a_second_process_gets(edition=1, killed_at=None, only=True),
        call.a_second_process_gets(edition=0, killed_at=1, only=False),
        call.the_daemon_is_asked(edition=2, only=False, seconds=6),
        call.time_passes(20),
    )


def test_a_whole_copy_is_not_called_partial_after_a_restart():
    play(
        "reading",
        call.get(which=0, only=None, fault=None),
        call.remove(which=0, discard=False, fault=None),
        call.get(which=0, only=1, fault=None),
        call.kill(),
        call.wait(6),
    )


def test_asking_again_for_an_edition_leaves_its_update_an_update():
    play(
        "reading",
        call.get(which=0, only=None, fault=None),
        call.an_edition_appears("rewrite", which=1),
        call.the_seeder_leaves_or_returns(),
        call.update(which=0, only=None, fault=None),
        call.get(which=1, only=None, fault=None),
        call.the_seeder_leaves_or_returns(),
        call.wait(60),
    )


@pytest.mark.parametrize("jobs", range(6, 16))
def test_an_update_that_is_abandoned_at_any_point_leaves_no_false_claim(jobs):
    play(
        "reading",
        call.get(which=0, only=None, fault=None),
        call.an_edition_appears("rewrite", which=1),
        call.abandon_an_update(which=0, jobs=jobs),
        call.get(which=1, only=None, fault=None),
    )


def test_an_update_that_is_removed_after_its_exchange_still_replaces_a_paused_download():
    play(
        "reading",
        call.get(fault=2, only=7, which=8),
        call.an_edition_appears(how="add", which=5),
        call.remove(discard=False, fault="full before", which=0),
        call.verify_the_download(fault=None, restore="all"),
        call.abandon_an_update(jobs=10, which=6),
        call.get(fault=None, only=9, which=5),
        call.pause_or_resume(fault=None, which=0),
        call.verify_the_download(fault=None, restore=None),
        call.remove(discard=False, fault=None, which=0),
        call.abandon_an_update(jobs=0, which=5),
        call.work_in_the_download(how="same size", which=0),
        call.get(fault=7, only=5, which=5),
        call.an_edition_appears(how="rewrite", which=4),
        call.pause_or_resume(fault=None, which=7),
        call.select(fault=20, file=9, which=9),
        call.an_edition_appears(how="folder for a file", which=0),
        call.select(fault=None, file=4, which=1),
        call.damage_the_cache(how="truncate", stopped=True, stride=1),
        call.abandon_an_update(jobs=10, which=0),
        call.work_in_the_download(how="add", which=3),
        call.select(fault=None, file=1, which=0),
        call.get(fault=7, only=None, which=0),
    )


def test_the_model_notices_the_loss_of_a_download_that_an_abandoned_update_never_replaced():
    run = SCENES["reading"]()
    try:
        run.get(which=0, only=None, fault=None)
        run.an_edition_appears("rewrite", which=1)
        run.the_seeder_leaves_or_returns()
        run.after_every_step()
        run.abandon_an_update(which=0, jobs=10)
        run.after_every_step()
        run.owner.call("remove", id=run.editions[0].link)
        with pytest.raises(Violation, match="a choice is lost"):
            run.after_every_step()
    finally:
        run.teardown()


def test_consent_to_one_repair_does_not_cover_edits_made_while_the_daemon_was_down():
    run = Sharing()
    try:
        folder = run.folders["voices"]
        run.share("voices", exclude=None, hidden=None, fault=None)
        run._let_a_friend_seed("voices", folder.latest)
        run.change_a_file("voices", which=1, how="rot")
        run.owner.call("verify", paths=[str(folder.path)], **confirmation(run.owner, folder.path))
        run.kill_and_start(lambda: run.change_a_file("voices", which=1, how="rewrite"))
        run.wait(20)
        run.after_every_step()
    finally:
        run.teardown()


def test_a_publisher_with_a_rotted_file_signs_another_edition():
    play(
        "mirroring",
        call.mirror("harbour", disk=None, fault=None),
        call.a_publisher_loses_a_file(which=0, rot=True),
        call.a_publisher_revises(which=0, how="add"),
    )


def test_a_first_exclusion_counts_even_if_its_request_stops_at_a_question_about_damage():
    asked = tally["questions confirmed"]
    play(
        "sharing",
        call.publish({"maps": None}, fault=None),
        call.change_a_file("maps", which=2, how="rot"),
        call.publish({"voices": None}, fault=None),
        call.publish({"maps": ["tape.wav"]}, fault=None),
    )
    assert tally["questions confirmed"] == asked + 3  # The first is whether `maps` is to leave.


def test_a_restored_home_may_ask_whether_a_folder_is_a_later_collection():
    def publish(*folders):
        return call.publish_folders(set(folders), pattern=None, answer="confirm", fault=None)

    restore = call.back_up_or_restore_the_home()
    play("confirming", publish("maps"), restore, publish("maps", "voices"), restore, publish("voices"))
