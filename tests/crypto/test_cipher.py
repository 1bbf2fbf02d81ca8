"""The cipher in C, against its twin in Python."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfish.crypto import REPLAY_WINDOW, Opener, Sealer, cipher

native = pytest.importorskip("lanternfish.crypto._cipher", reason="the C modules are not built")

KEY = bytes(range(32))
OFFSETS = st.integers(0, 2**32 - 1) | st.integers(2**32 - 8, 2**32 - 1)
STEPS = st.builds(
    int.__add__,
    st.sampled_from([0, 0, 0, 60, -60, REPLAY_WINDOW, -REPLAY_WINDOW, 2**31, -(2**31), 2**32]),
    st.integers(-4, 4),
)


def test_it_is_used_where_it_is_built():
    assert issubclass(Sealer, native.Encrypter)
    assert issubclass(Opener, native.Decrypter)


@given(OFFSETS, st.integers(0, 2**62), st.lists(st.binary(max_size=2000)))
def test_both_seal_alike(offset, count, plaintexts):
    ours, twin = native.Encrypter(KEY, offset), cipher.Encrypter(KEY, offset)
    ours.count = twin.count = count
    assert list(map(ours.seal, plaintexts)) == list(map(twin.seal, plaintexts))
    assert ours.count == twin.count


@given(OFFSETS, st.lists(st.tuples(STEPS, st.binary(max_size=40), st.none() | st.integers(0, 70))))
def test_both_open_and_refuse_alike(offset, moves):
    sender, highest = cipher.Encrypter(KEY, offset), 0
    ours, twin = native.Decrypter(KEY, offset), cipher.Decrypter(KEY, offset)
    for step, plaintext, cut in moves:
        sender.count = max(0, highest + step)
        cell = sender.seal(plaintext)
        for sent in cell[:cut], plaintext, cell + plaintext, cell:
            assert ours.open(sent) == twin.open(sent)
            assert ours.number == twin.number
        highest = max(highest, twin.number)


def test_misuse_raises():
    with pytest.raises(ValueError, match="one key"):
        native.Encrypter(KEY[:-1], 0)
    with pytest.raises(ValueError, match="one key"):
        native.Decrypter(KEY, 0).__init__(KEY, 0)
    with pytest.raises(TypeError):
        native.Decrypter(KEY, 0).open("text")
    with pytest.raises(RuntimeError):
        native.Encrypter.__new__(native.Encrypter).seal(b"without a key")
    assert native.Decrypter.__new__(native.Decrypter).open(bytes(40)) is None
