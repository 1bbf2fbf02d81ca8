"""A download goes on although its home has no room to note its files."""

from unittest.mock import Mock

import pytest

from lanternfish.library import known_files
from lanternfish.runtime import Refused


@pytest.mark.parametrize("note", ["note_download", "note_mirrored_copy"])
def test_a_folder_that_cannot_be_made_fails_nothing(tmp_path, monkeypatch, note):
    monkeypatch.setattr(known_files, "_fingerprints_of_download", lambda staging: [Mock()])
    home = Mock(path=tmp_path, ensure_folder=Mock(side_effect=Refused("The disk is full.")))
    getattr(known_files.KnownFiles(home, Mock()), note)("link", tmp_path)
    assert home.ensure_folder.called and not any(tmp_path.iterdir())
