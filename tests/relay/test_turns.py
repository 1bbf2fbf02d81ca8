"""A guard's line, with users who share a fixed total rate and need no network."""

import math
from itertools import count
from random import Random
from statistics import fmean, median
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lanternfish.link import CELL_WIRE_BYTES
from lanternfish.onion.turns import MAX_TURN_WAIT_S, TICKET_LIFETIME_S, TICKET_REFRESH_S, TURN_S, TurnWish
from lanternfish.relay import turns
from lanternfish.relay.turns import MAX_TICKETS, GuardLine

PAGE, BOOK, FILM = 700, 1400, 10**7  # In chunks.
GUARDS = 3


class Reader:
    """Stands in for a user and its links. It asks again whenever its turn has ended."""

    def __init__(self, source: str, size: int) -> None:
        self.source, self.size = source, size
        self.received, self.served_at, self.turn_until, self.ask_at = 0, 0, 0, 0
        self.serial, self.caller, self.is_silent, self.has_traffic = 0, None, False, True
        self.calls, self.quotes = [], []
        self.links = [Link(self) for _ in range(GUARDS)]


class Link:
    def __init__(self, reader: Reader) -> None:
        self.reader, self.closed, self.sent_cell_count = reader, False, 0

    def send_message(self, _: int, body: bytes, now: float) -> None:
        reader = self.reader
        if seconds := int.from_bytes(body[1:]):
            reader.quotes.append(seconds)
        elif reader.turn_until == math.inf:
            reader.calls.append(now)
            reader.turn_until, reader.caller = now + TURN_S, self


@pytest.fixture(autouse=True)
def accept_these_links(monkeypatch):
    monkeypatch.setattr(turns, "IncomingLink", Link)


class Scene:
    """Guards with four places each, which are busy unless a test says otherwise."""

    def __init__(self, rate: float, seed: int = 1, guards: int = GUARDS, places: float = 4) -> None:
        self.rate, self.readers, self.now, self._subnets = rate, [], 0, count()
        self.uplink = SimpleNamespace(
            rate=places * turns.CELLS_PER_S_PER_PLACE * CELL_WIRE_BYTES, utilisation=0.9
        )
        timer = SimpleNamespace(armed=True, set=lambda _: None)
        self.host = Mock(random=Random(seed), timer=lambda _: timer, drops={"malformed turn": 0})
        self.host.drops["too many tickets"] = 0
        links = SimpleNamespace(
            uplink=self.uplink, source_of=lambda link: link.reader.source, message_handlers={}
        )
        self.is_download_guard = True
        self.lines = [GuardLine(self.host, links, lambda: self.is_download_guard) for _ in range(guards)]

    def add(self, number: int, size: int, subnet: str | None = None) -> list[Reader]:
        sources = (f"{subnet or f'0.{next(self._subnets)}'}.0.{host}" for host in range(number))
        self.readers += (added := [Reader(source, size) for source in sources])
        return added

    def run(self, seconds: float) -> None:
        for _ in range(int(seconds)):
            self.now = now = self.now + 1
            running = [each for each in self.readers if now < each.turn_until < math.inf]
            for reader in running:
                reader.caller.sent_cell_count += 5 * reader.has_traffic
                reader.received, reader.served_at = reader.received + self.rate / len(running), now
                if reader.received >= reader.size:
                    self.readers.remove(reader)
                    self._tell(reader, TurnWish.LEAVE, reader.links)
            for reader in (each for each in self.readers if not each.is_silent):
                self._ask(reader)
            for line in self.lines:
                line._review(now)
                self._leave_other_lines()

    def _ask(self, reader: Reader) -> None:
        if self.now >= reader.turn_until:
            reader.serial, reader.turn_until, reader.ask_at = reader.serial + 1, math.inf, 0
        if self.now >= reader.ask_at:
            reader.ask_at = self.now + TICKET_REFRESH_S
            for link in reader.links:
                if reader.turn_until == math.inf or link is reader.caller:
                    self._tell(reader, TurnWish.AGAIN if reader.calls else TurnWish.FIRST, [link])
            self._leave_other_lines([reader])

    def _leave_other_lines(self, readers: list[Reader] | None = None) -> None:
        for reader in readers or self.readers:
            if reader.calls and reader.calls[-1] == self.now:
                self._tell(reader, TurnWish.LEAVE, [one for one in reader.links if one is not reader.caller])

    def _tell(self, reader: Reader, wish: TurnWish, links: list[Link]) -> None:
        for line, link in zip(self.lines, reader.links, strict=False):
            if link in links:
                line._on_ask(link, bytes([reader.serial, wish]), self.now)


def test_a_crowd_finishes_in_order_in_little_over_half_the_time_and_is_told_roughly_when():
    scene = Scene(150, places=2)
    crowd = scene.add(48, BOOK)
    scene.run(30)
    [late] = scene.add(1, BOOK)
    scene.run(together := 49 * BOOK / 150)
    assert not scene.readers and fmean(each.served_at for each in crowd) < 0.62 * together
    assert [each.calls[0] for each in crowd] == sorted(each.calls[0] for each in crowd)
    assert 0.5 < late.quotes[0] / (late.calls[0] - 30) < 2


def test_everybody_is_called_once_the_relays_have_room():
    scene = Scene(150, places=2)
    crowd = scene.add(40, FILM)
    scene.run(30)
    assert sum(bool(each.calls) for each in crowd) < 10
    scene.uplink.utilisation = 0.2
    scene.run(20)
    assert all(each.calls for each in crowd)


def test_small_downloads_do_not_wait_for_large_ones_which_keep_their_share():
    def play(places: int) -> tuple[float, float]:
        scene = Scene(150, places=places)
        films, pages = scene.add(20, FILM), {}
        for _ in range(300):  # Pages alone would take more than the relays can carry.
            scene.run(4)
            pages[scene.add(1, PAGE)[0]] = scene.now
        took = [each.served_at - at if each.received >= PAGE else math.inf for each, at in pages.items()]
        return median(took), sum(each.received for each in films)

    (page_s, film_chunks), (shared_page_s, shared_film_chunks) = play(2), play(1000)
    assert page_s <= shared_page_s and film_chunks >= 0.9 * shared_film_chunks


def test_a_huge_download_holds_its_place_for_one_turn_even_if_it_never_gives_it_up():
    scene = Scene(150)
    films = scene.add(40, FILM)
    scene.run(30)
    for film in films:
        film.turn_until += 10 * TURN_S
    scene.run(4 * TURN_S)
    assert all(each.calls for each in films)


def test_strangers_who_read_slowly_cannot_keep_every_place():
    scene = Scene(5)
    scene.add(100, FILM, subnet="6.6")
    scene.run(10)
    [same], [other] = scene.add(1, FILM, subnet="6.6"), scene.add(1, FILM)
    scene.run(16 * TURN_S)
    assert other.calls[0] == 11 and same.calls and same.quotes[:1] <= [MAX_TURN_WAIT_S]


def test_strangers_in_many_subnets_let_a_newcomer_pass_once_they_have_had_a_turn():
    scene = Scene(5)
    strangers = scene.add(24, FILM)
    scene.run(3 * TURN_S)
    assert all(each.calls for each in strangers)
    [reader], began = scene.add(1, FILM), scene.now
    scene.run(TURN_S + 1)
    assert reader.calls and not any(began < at < reader.calls[0] for each in strangers for at in each.calls)


def test_a_long_line_of_strangers_at_idle_guards_delays_a_reader_by_a_minute_at_most():
    scene = Scene(0)
    scene.uplink.utilisation = 0.1
    scene.add(500, FILM)
    [reader] = scene.add(1, FILM)
    scene.run(60)
    assert reader.calls


@pytest.mark.parametrize("renews_after_s", [2, 9, TURN_S])
def test_tickets_that_no_traffic_follows_keep_no_place_at_a_busy_guard(renews_after_s):
    scene = Scene(0, places=20)
    strangers = scene.add(80, FILM)
    for stranger in strangers:
        stranger.has_traffic = False
    for _ in range(30):
        scene.run(1)
        for stranger in (each for each in strangers if each.turn_until < math.inf):
            stranger.turn_until = min(stranger.turn_until, scene.now + renews_after_s)
    [reader] = scene.add(1, FILM)
    scene.run(1)
    assert reader.calls


def test_strangers_who_fill_the_table_only_switch_the_line_off():
    scene = Scene(5, guards=1)
    scene.add(MAX_TICKETS, FILM)
    [reader] = scene.add(1, FILM)
    scene.run(1)
    [line] = scene.lines
    assert reader.calls and len(line._waiting) + len(line._called) == MAX_TICKETS


def test_a_user_who_has_vanished_holds_up_nobody_and_is_forgotten():
    scene = Scene(0)
    crowd = scene.add(40, FILM)
    scene.run(10)
    for reader in crowd:
        reader.is_silent = True
    [reader] = scene.add(1, FILM)
    scene.run(TICKET_LIFETIME_S)
    assert reader.calls and sum(line._per_source.total() for line in scene.lines) == 1


def test_a_stranger_at_the_head_of_the_line_cannot_tell_whether_one_other_reader_is_there():
    def places_won(others: int, seed: int) -> int:
        scene = Scene(100, seed, guards=1, places=6)
        scene.add(others, FILM)
        sybils = scene.add(12, FILM)
        scene.run(8)
        return sum(bool(each.calls) for each in sybils)

    alone, beside = ([places_won(others, 2 * seed + others) for seed in range(200)] for others in (0, 1))
    best_guesses = sum(max(alone.count(won), beside.count(won)) for won in range(13))
    assert best_guesses < 0.68 * 400


def test_a_relay_on_the_seed_side_keeps_no_line():
    scene = Scene(5)
    crowd, scene.is_download_guard = scene.add(100, FILM), False
    scene.run(1)
    assert all(each.calls for each in crowd) and not any(line._per_source for line in scene.lines)


@pytest.mark.parametrize("body", [b"", b"\1", b"\1\3", b"\1\1\1"])
def test_a_malformed_request_is_dropped_and_counted(body):
    scene = Scene(5)
    scene.lines[0]._on_ask(Reader("1.1.1.1", 1).links[0], body, 0)
    assert scene.host.drops["malformed turn"] == 1 and not scene.lines[0]._per_source
