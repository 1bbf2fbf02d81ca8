"""How long `get` takes from its launch to its first datagram. Every download from the command line pays it.

python -m lab.benchmarks.startup
"""

import compileall
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import lanternfish
from lanternfish.directory import Network, public_key_text
from lanternfish.manifest import ShareUri

TRIALS = 21


def trial(program: list[str]) -> float:
    with socket.socket(type=socket.SOCK_DGRAM) as authority, tempfile.TemporaryDirectory() as folder:
        authority.bind(("127.0.0.1", 0))
        authority.settimeout(30)
        member = f"{public_key_text(bytes(32))}@127.0.0.1:{authority.getsockname()[1]}"
        Path(folder, "net").write_text(Network.create([member], testing=True).to_toml())
        get = ["get", str(ShareUri.for_manifest(b"anything")), f"--to={folder}", "--json"]
        began = time.monotonic()
        with subprocess.Popen(
            [*program, *get, f"--home={folder}/home", f"--network={folder}/net"]
        ) as process:
            authority.recv(1)
            took = time.monotonic() - began
            process.kill()
        return took


def main() -> None:
    # Bytecode is compiled first, as an installation would do.
    compileall.compile_dir(Path(lanternfish.__file__).parent, quiet=1)
    eager = "import aiohttp.web, rich.progress, lanternfish.cli; lanternfish.cli.main()"
    programs = {"as it is": ["-m", "lanternfish"], "if it imported all its libraries": ["-c", eager]}
    for name, arguments in programs.items():
        times = [1000 * trial([sys.executable, *arguments]) for _ in range(TRIALS)]
        print(f"{name}: median {statistics.median(times):.0f} ms, {min(times):.0f} to {max(times):.0f}")


if __name__ == "__main__":
    main()
