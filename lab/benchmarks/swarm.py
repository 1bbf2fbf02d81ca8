"""Plays a workload in the simulator with some tuning changed, and shows where relay capacity went.

    python -m lab.benchmarks.swarm yardstick/workloads/swarm.json --scale 0.25 --seed 1 \
        --set swarm.download.scheduler.REQUEST_BATCH_TIME_S=4
"""

from lab.measurements.swarm import main

if __name__ == "__main__":
    main(__doc__)
