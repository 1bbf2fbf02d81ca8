from lanternfish.client.download_queue import MAX_ACTIVE_DOWNLOADS, QUEUE_STALL_TIMEOUT_S, DownloadQueue

MANY = list(range(MAX_ACTIVE_DOWNLOADS + 2))


def test_progressing_downloads_keep_their_places_and_a_stalled_one_is_requeued():
    turns = DownloadQueue(lambda download, now: download == 5)
    assert (
        turns.update_and_list_waiting(MANY, 0)
        == turns.update_and_list_waiting(MANY, QUEUE_STALL_TIMEOUT_S)
        == set(MANY[-2:])
    )
    assert turns.update_and_list_waiting(MANY, QUEUE_STALL_TIMEOUT_S + 1) == {5, MANY[-1]}
    assert turns.update_and_list_waiting(MANY[1:], QUEUE_STALL_TIMEOUT_S + 2) == {5}


def test_a_stalled_download_is_not_requeued_while_none_is_waiting():
    turns = DownloadQueue(lambda download, now: True)
    assert not turns.update_and_list_waiting(MANY[:-2], 0)
    assert not turns.update_and_list_waiting(MANY[:-2], 10 * QUEUE_STALL_TIMEOUT_S)
    assert turns.update_and_list_waiting(MANY[:-1], 10 * QUEUE_STALL_TIMEOUT_S + 1) == {MANY[-2]}


def test_a_download_that_is_put_first_runs_at_once_and_still_makes_way_if_it_stalls():
    ranks = dict.fromkeys(MANY, 0)
    turns = DownloadQueue(lambda download, now: download == MANY[-1], precedence=lambda each: (ranks[each],))
    assert turns.update_and_list_waiting(MANY, 0) == set(MANY[-2:])
    ranks[MANY[-1]] = -1
    assert turns.update_and_list_waiting(MANY, 1) == set(MANY[-3:-1])
    for now in QUEUE_STALL_TIMEOUT_S + 2, QUEUE_STALL_TIMEOUT_S + 3:
        assert turns.update_and_list_waiting(MANY, now) == set(MANY[-2:])


def test_a_background_download_gets_a_turn_among_stalled_ones_while_others_come_and_go():
    waiting, turns = set(), 0
    queue = DownloadQueue(
        lambda one, now: one != "background" and one not in waiting,
        precedence=lambda one: (one == "background",),
    )
    for now in range(600):
        newcomers = [f"new at {now}"] * (now % 45 == 0)
        waiting = queue.update_and_list_waiting([*range(70), "background", *newcomers], now)
        turns += "background" not in waiting
    assert turns
