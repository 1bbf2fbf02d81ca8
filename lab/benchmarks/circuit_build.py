"""How long a circuit takes to build, how often that fails, and what it costs. Production code, virtual time.

python -m lab.benchmarks.circuit_build
"""

import json

from lab.measurements.circuit_build import WEATHERS, dead_hop, one_pass, report

if __name__ == "__main__":
    report(one_pass)
    for name, weather in WEATHERS.items():
        for position in range(3):
            print(json.dumps({"links": name, "dead_hop": position, **dead_hop(weather, position)}))
