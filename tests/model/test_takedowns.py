"""The shortest runs of the scenes `withdrawing` and `returning` that reach each of their checks."""

from unittest.mock import call

import pytest

from tests.model.machine import play

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")  # by a killed daemon

LETTER, MAPS, VOICES = range(3)
REDACTION = call.exclude_a_file(VOICES, "publish", fault=None)
ALLOWANCE = call.revise_a_collection(0, allows_the_last=True)

RUNS = {
    "the page saves": [call.exclude_a_file(VOICES, "save", fault=None)],
    "a publication is refused": [call.exclude_a_file(VOICES, "refused publish", fault=None)],
    "the only file": [call.exclude_a_file(LETTER, "publish", fault=None), ALLOWANCE],
    "hidden files": [call.stop_giving_out_hidden_files(is_answered=False, fault=None)],
    "an allowed edition": [ALLOWANCE, call.end_an_allowed_edition(0, is_answered=False, fault=None)],
    "the last collection": [
        *[call.leave_a_collection_out(0, is_answered=True, fault=None)] * 3,
        call.bring_a_collection_back(0),
    ],
    "a script after a takedown": [
        call.leave_a_collection_out(LETTER, is_answered=True, fault=None),
        call.the_nightly_script_runs(0, mishap=None),
    ],
    "a new computer": [call.a_script_publishes_from_a_new_computer(is_alone=False)],
    "an edition only adds": [call.add_a_collection_and_stall()],
    "a follower seeds": [
        call.the_follower_seeds(VOICES),
        REDACTION,
        call.revise_a_collection(1, allows_the_last=False),
        call.the_follower_updates(),
        call.the_follower_restarts(),
        call.the_followers_owner_resumes(0),
        call.the_follower_restarts(),
        call.the_follower_updates(),
    ],
    "a follower is spared": [
        call.the_follower_seeds(VOICES),
        call.another_catalogue_lists_a_seeded_link_and_takes_it_down(0),
        call.revise_a_collection(1, allows_the_last=False),
        call.leave_a_collection_out(MAPS, is_answered=True, fault=None),
        call.the_follower_updates(),
    ],
}
RUNS |= {
    f"a file is {mishap}": [ALLOWANCE, call.the_nightly_script_runs(0, mishap)]
    for mishap in ("truncated", "missing", "reverted")
}
RUNS |= {
    f"the {keeper} {how}": [
        call.a_keeper_goes_away(keeper, how),
        REDACTION,
        call.a_keeper_returns(0, publisher_stalls=True),
    ]
    for keeper in ("mirror", "gateway")
    for how in ("sleeps", "loses its line", "is killed")
}


@pytest.mark.slow
@pytest.mark.parametrize("name", RUNS)
def test_a_takedown_reaches_every_copy_and_takes_nothing_else_down(name):
    play("withdrawing", *RUNS[name])


ROUTES = {
    "a dropped folder is renamed": call.drop_a_collection_and_rename_it(VOICES, is_asked=True, fault=None),
    "an ended edition's file returns": call.end_an_edition_whose_file_comes_back(0, "list", fault=None),
    "an edition is pending": call.exclude_a_file_while_its_edition_is_pending(),
    "a mistaken pattern": call.give_a_pattern_that_matches_everything(),
    "a highlight": call.exclude_a_file_that_is_also_a_highlight(0),
    "a picture is deleted": call.a_published_picture_is_altered_by_hand("deleted"),
    "a name is handed over": call.a_cleaned_copy_takes_over_a_seeded_collections_name(0),
    "a follower is behind": call.the_follower_seeds_a_link_before_it_has_the_edition(),
    "another computer": call.another_computer_takes_everything_down_for_a_while(),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", ROUTES)
def test_nothing_that_was_withdrawn_goes_out_by_another_route(name):
    play("returning", ROUTES[name])
