"""The links that Lanternfish is built for. A seeded run depends on every one of these numbers."""

from dataclasses import replace

from lab import Weather

ROUGH = Weather(rtt=(0.08, 0.3), loss=(0.01, 0.05), jitter=0.005)
ROUGH_WITHOUT_JITTER = replace(ROUGH, jitter=0.0)
WORST = Weather(rtt=0.3, loss=0.05, jitter=0.005, burst=3)
WORST_IN_PAIRS = replace(WORST, burst=2)
