from lanternfish.client.download_queue import MOST_AT_ONCE, PATIENCE, Turns

MANY = list(range(MOST_AT_ONCE + 2))


def test_those_that_get_something_keep_their_turn_and_one_that_is_stuck_gives_way():
    turns = Turns(lambda download, now: download == 5)
    assert turns.must_wait(MANY, 0) == turns.must_wait(MANY, PATIENCE) == set(MANY[-2:])
    assert turns.must_wait(MANY, PATIENCE + 1) == {5, MANY[-1]}
    assert turns.must_wait(MANY[1:], PATIENCE + 2) == {5}


def test_nobody_gives_way_while_there_is_room():
    turns = Turns(lambda download, now: True)
    assert not turns.must_wait(MANY[:-2], 0)
    assert not turns.must_wait(MANY[:-2], 10 * PATIENCE)
    assert turns.must_wait(MANY[:-1], 10 * PATIENCE + 1) == {MANY[-2]}
