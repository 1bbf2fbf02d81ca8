import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfish.crypto import REPLAY_WINDOW_CELLS, CellDecryptor, CellEncryptor

KEY = bytes(range(32))


def cell(number: int) -> bytes:
    sealer = CellEncryptor(KEY)
    sealer.count = number
    return sealer.seal(b"%d" % number)


@given(
    st.lists(
        st.integers(0, 8)
        | st.integers(REPLAY_WINDOW_CELLS - 4, REPLAY_WINDOW_CELLS + 8)
        | st.integers(0, 5000)
    )
)
def test_each_cell_within_the_window_opens_exactly_once(numbers):
    opener, seen = CellDecryptor(KEY), set()
    for number in numbers:
        fresh = number not in seen and number > max(seen, default=0) - REPLAY_WINDOW_CELLS
        assert opener.open(cell(number)) == (b"%d" % number if fresh else None)
        if fresh:
            assert opener.number == number
            seen.add(number)


@pytest.mark.parametrize(
    "run", [1, REPLAY_WINDOW_CELLS - 2, REPLAY_WINDOW_CELLS - 1, REPLAY_WINDOW_CELLS, 3 * REPLAY_WINDOW_CELLS]
)
def test_the_window_also_moves_with_cells_that_come_in_order(run):
    opener, sealer = CellDecryptor(KEY), CellEncryptor(KEY)
    late, *others = (sealer.seal(b"cell") for _ in range(1 + run))
    assert all(map(opener.open, others))
    assert not any(map(opener.open, others))
    assert bool(opener.open(late)) == (run < REPLAY_WINDOW_CELLS)
    assert opener.open(late) is None


def test_cells_in_order_cross_the_counters_wrap():
    opener, last = CellDecryptor(KEY), 2**32 - 1 - int.from_bytes(cell(0)[:4])
    for number in (last // 3, 2 * last // 3, last - 1, last, last + 1, last + 2):
        assert opener.open(cell(number)) == b"%d" % number
        assert opener.open(cell(number)) is None


def test_no_damaged_cell_opens_or_moves_the_window():
    opener, sealed = CellDecryptor(KEY), cell(0)
    for at in range(len(sealed)):
        assert opener.open(sealed[:at]) is None
        assert opener.open(sealed[:at] + bytes([sealed[at] ^ 1]) + sealed[at + 1 :]) is None
    assert opener.open(sealed) == b"0"


def test_numbers_go_on_when_the_counter_wraps():
    opener = CellDecryptor(KEY)
    for number in (0, 2**30, 2**31, 3 * 2**30, 2**32, 2**32 - 1):
        assert opener.open(cell(number)) == b"%d" % number
    assert opener.open(cell(0)) is None


def test_counters_under_different_keys_have_nothing_in_common():
    assert len({CellEncryptor(bytes([n]) * 32).seal(b"")[:4] for n in range(20)}) == 20


def test_the_vector_in_the_protocol_document():
    sealed = CellEncryptor(KEY).seal(b"lanternfish")
    assert sealed.hex() == "0ceddb6e62dddbaad05eeddb61dbc1979418de51d58fd89f1caf31400cb329"


def test_a_peer_cannot_skip_ahead_to_a_number_that_overflows():
    sealer, opener = CellEncryptor(bytes(32)), CellDecryptor(bytes(32))
    sealer.count = opener._next = 2**58 - 1
    assert opener.open(sealer.seal(b"last")) == b"last"
    assert opener.open(sealer.seal(b"too far")) is None


def test_a_note_is_that_of_the_newest_cell_and_cannot_be_altered():
    sealer, opener = CellEncryptor(KEY, has_notes=True), CellDecryptor(KEY, has_notes=True)
    sealer.count = 2**27 - 3
    cells = []
    for sealer.note in 3, 15:
        cells.append(sealer.seal(b"cell"))
    assert opener.open(bytes([cells[1][0] ^ 16]) + cells[1][1:]) is None
    assert opener.note == 0
    assert [opener.open(each) for each in reversed(cells)] == [b"cell", b"cell"]
    assert opener.note == 15


def test_numbers_go_on_beyond_the_shorter_counter_of_a_cell_with_a_note():
    sealer, opener = CellEncryptor(KEY, has_notes=True), CellDecryptor(KEY, has_notes=True)
    for sealer.note in range(16):
        sealer.count += 2**26
        assert opener.open(sealer.seal(b"cell")) == b"cell"
        assert (opener.number, opener.note) == (sealer.count - 1, sealer.note)
