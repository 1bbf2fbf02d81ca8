"""Runs any command of the repository with another way of choosing a downloader's middle.

python -m lab.experiments.downloader_paths.under none pytest tests/attackers
python -m lab.experiments.downloader_paths.under lasting tests.attackers.side_channels.downloaders same_reader
yardstick/judge.py run WORKLOAD --command "python -m lab.experiments.downloader_paths.under lanes lanternfish"

Only this process is changed, so the command must start no workers.
"""

import runpy
import sys

from lab.experiments.downloader_paths.middles import MIDDLES

if __name__ == "__main__":
    _, name, *sys.argv = sys.argv
    with MIDDLES[name]():
        runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
