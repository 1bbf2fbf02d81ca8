"""Building a circuit hop by hop, as Tor does, and building it in one pass with fewer or more copies.

    python -m lab.experiments.telescoping

Telescoping is played by the production code: one hop, then two, then three. That sends the same cells over
the same links as a CREATE and two EXTENDs would, with the same repeats.
"""

from lab.measurements.circuit_build import one_pass, report
from lab.rigs.onion import CircuitTestbed
from lanternfish.onion import circuit


def telescope(bed: CircuitTestbed) -> bool:
    return all(bed.build(path=range(hops)).reply is not None for hops in (1, 2, 3))


if __name__ == "__main__":
    report(telescope, method="telescoping")
    for second_copy, repeat in (1.0, 1.0), (0.03, 1.0), (0.03, 0.4), (0.03, 0.2):
        circuit.CREATE_SECOND_COPY_DELAY_S, circuit.CREATE_RETRANSMIT_INTERVAL_S = second_copy, repeat
        report(one_pass, method=f"one pass, again after {second_copy} s and every {repeat} s")
