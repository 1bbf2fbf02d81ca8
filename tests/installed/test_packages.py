import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

import pytest

from tests.cli.conftest import Person

PINS = Path(__file__).parents[2] / "requirements.txt"
FILES = {"notes.txt": b"side A", "tapes/one": bytes(range(256)) * 4000}


@pytest.mark.parametrize(
    ("pattern", "is_compiled"),
    [("*-py3-none-any.whl", False), ("compiled/*.whl", True), ("*.tar.gz", True)],
    ids=["wheel", "compiled", "source"],
)
def test_it_downloads_and_serves_its_page_from_a_fresh_environment(
    dist, pattern, is_compiled, archivist, network_file, tmp_path
):
    [package] = dist.glob(pattern)
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "venv"], check=True)
    subprocess.run([tmp_path / "venv/bin/pip", "install", "-q", "-c", PINS, package], check=True)
    with Person(tmp_path / "reader", network_file) as reader:
        del reader.environment["PYTHONPATH"]
        reader.command = [tmp_path / "venv/bin/lanternfish"]
        reader.callback(reader.run, "stop")
        assert ("build: compiled" in reader.run("doctor").stdout) == is_compiled
        reader.ask("get", archivist.offer("talks", FILES), "--to", "out")
        assert reader.has("out/talks") == FILES
        assert "<title>Lanternfish" in urlopen(reader.ask("open", "--no-browser")["url"]).read().decode()
