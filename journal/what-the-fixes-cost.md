# What the fixes since 0.2.0 cost

Release 0.2.0 is a58953ad. All runs used real processes on seed 1, on an AMD EPYC virtual machine of 32 cores, with
`yardstick/judge.py run` and `yardstick/symmetric.py`. The judge reported no violation. Every run is given.

| scene and figure | a58953ad | 04f8186f, with grants |
|---|---|---|
| `single-hidden`, time ÷ ideal | 1.066, 1.067, 1.068 | 1.072, 1.060, 1.089 |
| its first piece, s | 4.86, 4.95, 4.96 | **5.35, 5.06, 5.37** |
| symmetric `one`, added p99, ms | 504, 457, 506 | 29, **53**, 42 |
| symmetric `at-once`, added p99, ms | 214, 236, 324 | 38, 35, 28 |
| its verified MB in 30 s | 4.5, 5.0, 4.7 | **2.9, 1.6, 1.3** |
| symmetric `arriving`, added p99, ms | 505, 543, 511 | **365, 270, 92** |

The later first piece was not traced. One run each of `peak` gave 1.65 and 2.26 times the ideal at the median and the 95th percentile
on a58953ad, and 1.62 and 2.05 on 8de34892. Three crowds at once, on ten or eleven cores each, added **61**, 42 and 42 ms on 8de34892.

| `overload`, one run each | time ÷ ideal, p50 | p95 | relays busy | their processor, s per GB |
|---|---|---|---|---|
| a58953ad | 2.00 | 2.99 | 0.81 | 1,210 |
| 9447e61a, before grants | 1.92 | 2.97 | 0.82 | 1,170 |
| a7fda64a, with grants | 2.48 | 3.56 | 0.70 | 1,395 |
| 04f8186f | 2.71 | 3.78 | 0.70 | 2,499 |
| 8de34892 | 2.35 | 3.47 | 0.73 | 2,150 |
| fdc2c888 | 2.90 | 4.19 | 0.65 | 2,592 |

**[Grants](grants.md) cost an overloaded network about 29%,** since they leave slow relays partly idle. They buy the delays of the first
table. The last three rows also had [a fault that sent most readers to TCP](bugs/throttled_udp_never_turns_to_tcp.md), which has been undone.
