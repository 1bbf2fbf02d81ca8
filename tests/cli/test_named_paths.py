"""A command names a disk that hangs, even while it is still reading its own arguments."""

import os
import threading

import pytest

from lanternfish.cli import lanternfish, named_paths


class Thawed(BaseException):
    pass


@pytest.mark.parametrize(
    "command",
    [
        "get LINK --to PATH",
        "share PATH",
        "verify PATH",
        "catalogue publish PATH",
        "catalogue publish --keep --without PATH",
        "catalogue mirror LINK --to PATH",
    ],
)
def test_a_command_says_which_of_its_disks_hangs(tmp_path, monkeypatch, command):
    def hanging(real):
        def call(path, *rest, **named):
            if "hung-disk" not in str(path):
                return real(path, *rest, **named)
            has_spoken.wait(20)
            if threading.current_thread() is threading.main_thread():
                raise Thawed
            raise OSError

        return call

    has_spoken, said, path = threading.Event(), [], str(tmp_path / "hung-disk")
    monkeypatch.setattr(named_paths, "PATIENCE_S", 0.05)
    monkeypatch.setattr(named_paths, "print_notice", lambda text: (said.append(text), has_spoken.set()))
    for name in "stat", "lstat":
        monkeypatch.setattr(os, name, hanging(getattr(os, name)))
    with pytest.raises(Thawed):
        lanternfish(
            [
                *(path if word == "PATH" else word for word in command.split()),
                "--home",
                str(tmp_path / "home"),
            ]
        )
    assert len(said) == 1 and f"{path} has not answered" in said[0]
