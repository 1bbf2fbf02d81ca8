"""What it costs to make a relay forget a recorded CREATE, and so answer it once more.

See journal/bugs/a_flood_flushes_the_replay_cache.md.

    python -m lab.experiments.replay_flood
"""

from functools import partial

from lab.rigs.onion import CircuitAttempt, CircuitTestbed

STEP_S = 0.025  # One address may make 40 handshakes a second.


def close(bed: CircuitTestbed, attempt: CircuitAttempt) -> None:
    attempt.circuit.close(bed.sim.now)


def main() -> None:
    print("addresses | seconds | circuits")
    for addresses in 1, 10:
        bed = CircuitTestbed(relays=1)
        table, recorded = bed.machines[0].node.circuit_table, bed.begin(path=(0,)).circuit._handshake.create
        flooders = [bed.add_user(f"flooder{number}") for number in range(addresses)]
        bed.sim.run(1)
        while recorded in table._replays:
            for flooder in flooders:
                bed.sim.after(0.5, partial(close, bed, bed.begin(path=(0,), user=flooder)))
            bed.sim.run(STEP_S)
        print(addresses, round(bed.sim.now), table.status()["circuits_admitted"], sep=" | ", flush=True)


if __name__ == "__main__":
    main()
