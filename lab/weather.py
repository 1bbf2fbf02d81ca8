"""The network conditions that Lanternfish is designed for. Changing any number changes every seeded run."""

from dataclasses import replace

from lab import Weather

ROUGH = Weather(rtt=(0.08, 0.3), loss=(0.01, 0.05), jitter=0.005)
ROUGH_WITHOUT_JITTER = replace(ROUGH, jitter=0.0)
WORST = Weather(rtt=0.3, loss=0.05, jitter=0.005, burst=3)
WORST_IN_PAIRS = replace(WORST, burst=2)

# Each link of a path reorders by itself. The first preset stays within the transport's tolerance of
# reordering on any one link, and the second is far beyond that tolerance.
REORDERING = replace(ROUGH, reorder=0.05, max_hold=0.02)
HEAVY_REORDERING = replace(ROUGH, reorder=0.25, max_hold=0.2)
