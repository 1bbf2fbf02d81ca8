"""Checks a storm's record against the promises.

python -m tests.promises.machines.report RECORD
"""

import json
import pickle
import sys
from collections import Counter
from pathlib import Path

from tests.promises.machines import (  # noqa: F401
    check_bans,
    check_commands,
    check_files,
    check_mirrors,
    check_network,
    check_paths,
    check_sharing,
    check_takedowns,
    check_turns,
)
from tests.promises.machines.check_network import added_delay_ms, usage
from tests.promises.machines.record import CHECKS, Record


def report(path):
    """Prints a line for each check, and returns the exit status."""
    entries, status = [json.loads(line) for line in Path(path).read_text().splitlines()], 0
    r, frozen, went_wrong = Record(entries), pickle.dumps(entries), False
    subject = [name for e in r.all("village") for name in e["checks"]]
    for function, promises, forge in CHECKS:
        verdicts = list(function(r))
        if subject and not verdicts and function.__name__ not in subject:
            continue
        broken, remark = list(dict.fromkeys(verdict for verdict in verdicts if verdict)), ""
        if verdicts and not broken:
            forged = Record(pickle.loads(frozen))
            try:
                forge(forged)
            except (IndexError, StopIteration):
                remark = "nothing to forge"
            else:
                remark = "catches its forgery" if any(function(forged)) else "MISSES ITS FORGERY"
        went_wrong |= remark == "MISSES ITS FORGERY" or bool(subject and not verdicts)
        word = f"BROKEN {len(broken)} of" if broken else "held in" if verdicts else "untried"
        print(f"{function.__name__:33} {word:>14} {len(verdicts):5}  {promises:22} {remark}")
        for sentence in broken[:4]:
            print("     ", sentence.replace("\n", " | "))
        status = status or bool(broken)
    faults = Counter(e["fault"] for e in r.all("fault"))
    late = [r.ends[e["task"]] - max(e["t"], r.calm) for e in r.all("begin") if e["task"] in r.ends]
    peaks = [
        max([s[1] for run in usage(r, relays=kind).values() for _, s in run] or [0]) for kind in (True, False)
    ]
    print(f"{faults.total()} faults {dict(faults)}; {len(r.all('look', why='saved'))} downloads saved.")
    print(f"Without faults, the slowest task took {max([0, *late]):.0f} s.")
    print(f"The largest relay used {peaks[0]} MiB, and the largest other node {peaks[1]} MiB.")
    for e in r.all("siege"):
        print(f"The siege added {added_delay_ms(r, e):.0f} ms to the 99th percentile of the echoes.")
        print(f"In the siege, a relay waited {e['wait_ms']:.1f} ms for a processor at each turn.")
    if any(e["share"] > 0.02 for e in r.all("lateness")):
        print("The emulator was often late, so this machine was too busy: distrust the times.")
    for e in r.all("storm_error"):
        print("THE STORM ITSELF WENT WRONG:", e["text"])
    if not r.all("complete"):
        print("The storm did not reach its end, so some checks saw less than usual.")
    return 1 if status else 2 if went_wrong or r.all("storm_error") or not r.all("complete") else 0


if __name__ == "__main__":
    sys.exit(report(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
