"""A seeder's line, with downloads that share a fixed total rate and need no network."""

import math
from random import Random
from statistics import fmean, median
from unittest.mock import Mock

from lanternfish.swarm.messages import MAX_TURN_WAIT_S, TURN_S
from lanternfish.swarm.upload.waiting_line import MAX_TICKETS, WaitingLine

PAGE, BOOK, FILM = 700, 1400, 10**7  # In chunks.


class Reader:
    """Stands in for a download's connection. It asks for a turn whenever its last one has ended."""

    def __init__(self, token: int, size: int, collection: object) -> None:
        self.token, self.size, self.collection = token, size, collection
        self.sent_chunks, self.served_at, self.turn_until = 0, 0, 0
        self.calls, self.quotes = [], []

    def send_wait(self, seconds: int, now: float) -> None:
        (self.quotes if seconds else self.calls).append(seconds or now)
        self.turn_until = math.nan if seconds else now + TURN_S


class Scene:
    def __init__(self, rate: float, seed: int = 1) -> None:
        self.rate, self.readers, self.now, self._tokens = rate, [], 0, iter(range(10**6))
        timer = type("Timer", (), {"set": lambda *_: None, "set_no_later_than": lambda *_: None})()
        self.line = WaitingLine(
            Mock(random=Random(seed), timer=lambda _: timer), self.readers, lambda: self.is_uplink_full
        )
        self.is_uplink_full = False

    def add(self, count: int, size: int, collection: object = None) -> list[Reader]:
        self.readers += (
            added := [Reader(next(self._tokens), size, collection or size) for _ in range(count)]
        )
        return added

    def run(self, seconds: float) -> None:
        for _ in range(int(seconds)):
            self.now = now = self.now + 1
            running = [each for each in self.readers if now < each.turn_until]
            for reader in self.readers:
                if now >= reader.turn_until:
                    self.line.on_asked(reader.collection, reader.size, reader, now)
            for reader in running:
                reader.sent_chunks, reader.served_at = reader.sent_chunks + self.rate / len(running), now
                if reader.sent_chunks >= reader.size:
                    self.readers.remove(reader)
            self.line._review(now)


def test_a_crowd_finishes_in_order_in_little_over_half_the_time_and_is_told_roughly_when():
    scene = Scene(150)
    crowd = scene.add(48, BOOK)
    scene.run(30)
    [late] = scene.add(1, BOOK)
    scene.run(together := 49 * BOOK / 150)
    assert not scene.readers and fmean(each.served_at for each in crowd) < 0.62 * together
    assert [each.calls[0] for each in crowd] == sorted(each.calls[0] for each in crowd)
    assert 0.5 < late.quotes[0] / (late.calls[0] - 30) < 2


def test_everybody_is_called_once_the_relays_have_room():
    scene = Scene(150)
    crowd = scene.add(40, FILM)
    scene.run(30)
    assert sum(bool(each.calls) for each in crowd) < 10
    scene.rate = 40 * 60
    scene.run(20)
    assert all(each.calls for each in crowd)


def test_nobody_waits_for_a_seeder_whose_own_uplink_is_the_limit():
    scene = Scene(150)
    crowd, scene.is_uplink_full = scene.add(40, FILM), True
    scene.run(1)
    assert all(each.calls for each in crowd)


def test_small_downloads_do_not_wait_for_large_ones_which_keep_their_share():
    def play(has_line: bool) -> tuple[float, float]:
        scene = Scene(150)
        films, pages, scene.is_uplink_full = scene.add(20, FILM), {}, not has_line
        for _ in range(300):  # Pages alone would take more than the relays can carry.
            scene.run(4)
            pages[scene.add(1, PAGE)[0]] = scene.now
        took = [each.served_at - at if each.sent_chunks >= PAGE else math.inf for each, at in pages.items()]
        return median(took), sum(each.sent_chunks for each in films)

    (page_s, film_chunks), (shared_page_s, shared_film_chunks) = play(True), play(False)
    assert page_s <= shared_page_s and film_chunks >= 0.9 * shared_film_chunks


def test_strangers_who_read_slowly_cannot_keep_every_place():
    scene = Scene(5)
    scene.add(100, FILM)
    scene.run(10)
    [same], [other] = scene.add(1, FILM), scene.add(1, FILM, "another film")
    scene.run(16 * TURN_S)
    assert other.calls[0] == 11 and same.calls and same.quotes[0] <= MAX_TURN_WAIT_S


def test_strangers_who_fill_the_table_only_switch_the_line_off():
    scene = Scene(5)
    scene.add(MAX_TICKETS, FILM)
    [reader] = scene.add(1, FILM)
    scene.run(1)
    assert reader.calls and len(scene.line._tickets) == MAX_TICKETS


def test_a_download_that_waits_elsewhere_holds_up_nobody_and_keeps_its_position():
    scene = Scene(150)
    _, [away], behind = scene.add(10, BOOK), scene.add(1, BOOK), scene.add(40, BOOK)
    scene.run(1)
    scene.readers.remove(away)
    scene.run(200)
    waiting = [each for each in behind if not each.calls]
    scene.readers.append(away)
    scene.run(100)
    assert behind[0].calls[0] < away.calls[0] <= waiting[0].calls[0]


def test_a_stranger_at_the_head_of_the_line_cannot_tell_whether_one_other_reader_is_there():
    def places_won(others: int, seed: int) -> int:
        scene = Scene(100, seed)
        scene.add(others, FILM)
        sybils = scene.add(12, FILM)
        scene.run(1)
        return sum(bool(each.calls) for each in sybils)

    alone, beside = ([places_won(others, 2 * seed + others) for seed in range(200)] for others in (0, 1))
    best_guesses = sum(max(alone.count(won), beside.count(won)) for won in range(13))
    assert best_guesses < 0.68 * 400
