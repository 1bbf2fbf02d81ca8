# A lottery for mirrors

**The problem.** Among 32 limited mirrors, one collection had 13 copies and another none. [The policy](mirrors.md) counts at most three rivals, and
mirrors that start together see none. A lottery needs no count: each mirror holds the collections with the lowest fixed luck divided by demand.

    python -m lab.experiments.mirror_lottery collections=1000 readers=1000 warm_up=10 days=10 lifetime_days=90 ...

This is the flow model at a tenth of the target, on seed 1 only. Both policies have the same limits on deleting, and an empty mirror replaces each one after 90 days on average.

| mirrors | policy | of all bytes | at the peak | copies of each | scarce ones held | disk deleted daily |
|---|---|---|---|---|---|---|
| `mirrors=10 disk=20000000000 upload=12500000` | **today's** | **21.1%** | 21.2% | 1.08 | 76 | 4.6% |
| | lottery | 14.6% | 14.5% | 1.83 | 39 | 5.5% |
| `mirrors=100 disk=20000000000 upload=1750000 online=0.5` | **today's** | **30.0%** | 28.4% | 1.54 | 260 | 3.1% |
| | lottery | 27.3% | 25.8% | 2.34 | 238 | 3.1% |

**Today's policy stays.** It was expected to lose among many small mirrors, and did not. But the model flatters it: mirrors plan in pairs, and
see all earlier pairs at once, so it cannot show the 13 copies of mirrors that start together. False seeders sway today's policy and not the lottery. A thousand
mirrors at the full size were not run, since the model takes hours for that.
