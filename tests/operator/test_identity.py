import pytest

from lanternfish.operator.identity import CHECKSUM_FILE, KEY_FILE, load_relay_identity
from lanternfish.runtime import Home, Refused


def flip(path, at):
    content = bytearray(path.read_bytes())
    content[at] ^= 1
    path.write_bytes(content)


def test_a_key_from_an_earlier_release_is_kept_and_any_rot_in_it_is_then_refused(tmp_path):
    (tmp_path / KEY_FILE).write_text("24" * 32 + "\n")
    assert load_relay_identity(Home(tmp_path)).secret == b"\x24" * 32
    for at in range(64):
        flip(tmp_path / KEY_FILE, at)
        with pytest.raises(Refused, match="damaged"):
            load_relay_identity(Home(tmp_path))
        flip(tmp_path / KEY_FILE, at)


@pytest.mark.parametrize("at", [0, 40, 64])
def test_a_rotten_checksum_does_not_stop_the_relay(tmp_path, at):
    key = load_relay_identity(Home(tmp_path)).public
    flip(tmp_path / CHECKSUM_FILE, at)
    assert load_relay_identity(Home(tmp_path)).public == key


def test_deleting_the_key_makes_a_new_relay_and_deleting_the_checksum_accepts_another_key(tmp_path):
    first, backup = load_relay_identity(Home(tmp_path)).public, (tmp_path / KEY_FILE).read_text()
    (tmp_path / KEY_FILE).unlink()
    assert load_relay_identity(Home(tmp_path)).public != first
    (tmp_path / KEY_FILE).write_text(backup)
    (tmp_path / CHECKSUM_FILE).unlink()
    assert load_relay_identity(Home(tmp_path)).public == first
