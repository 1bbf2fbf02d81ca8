"""The figures in journal/relay-list.md, capacity.md and path-weights.md, in virtual time but for `choosing`.

python -m lab.benchmarks.directory cold | liveness | ratings | filling | choosing
"""

from lab.measurements.directory import choosing, cold, filling, liveness, ratings
from lab.options import run_one_of

if __name__ == "__main__":
    run_one_of(__doc__, cold, liveness, ratings, filling, choosing)
