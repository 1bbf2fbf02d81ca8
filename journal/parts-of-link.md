# The three parts of `link`

The package had 27 modules with three jobs, and their imports went in a circle: the meters fed the uplink, which asked the
estimator, while the grants needed a type of the links. Changes to the shaper, the grants and the estimator all start
here, so it was divided first.

| part | job | may import |
|---|---|---|
| `encrypted` | Handshakes, sessions, the table of links, and reading their reports | both others |
| `scheduling` | The fair queue, the shaper, and both ends of a grant | `lines` |
| `lines` | Timestamps, meters, witnesses and the line estimator | neither |

Four things had to change besides the paths:

- The reader of reports left `meters.py`. It hands samples to the uplink and to the grants, so it lies above both, beside
  the user's variant of it.
- Grants only count a link's circuits, so they no longer name the circuits' type.
- The quiet queue and the pace held flow queues, and imported that type from the uplink that imports them. They never look
  inside one, and now hold `Any`. A compiled class cannot be generic, which would have kept the type.
- Eviction left `Links` for `IncomingLinks`, with the seven tables that only it reads.

`Grants` could have gone into `lines`, since it measures the downlink. But it also divides it, and sets the uplink's limits,
so `lines` would have depended on the scheduler. If the downlink gets an estimator of its own, that belongs in `lines`.

Two suggestions were left. `LineEstimator` still infers its role from infinite rates, and seven files still assign callbacks
to `Links`. Neither makes a circle, and the first will change with the estimator itself.

## The proof

`python -m lab fingerprint WORKLOAD --seed N` hashes every datagram's bytes, sender, destination and time. Compiled builds of
fc2e646a and of the divided package gave the same count and hash in all eight runs.

| workload | seed | datagrams | SHA-256 begins |
|---|---|---|---|
| `lab/budget/full.json` | 1 | 878,936 | baaf72c98562d492 |
| `lab/budget/full.json` | 2 | 850,380 | c173b86f2588dc04 |
| `lab/budget/overload.json` | 1 | 555,862 | ad4275c18cfb2718 |
| `lab/budget/overload.json` | 2 | 556,411 | 3369a16b06af532b |
| `lab/budget/roomy.json` | 1 | 239,898 | 1560e4740f02f19e |
| `lab/budget/roomy.json` | 2 | 243,525 | 66133e8d655febc5 |
| `yardstick/workloads/smoke.json` | 1 | 229,068 | 672d815521331b94 |
| `yardstick/workloads/smoke.json` | 2 | 280,424 | 4cc6b1234fc00207 |

Those runs fill no table of links, so the eviction's proof is its tests, in which only imports and the paths of two attributes changed.

## The compiled path

Real processes under the judge, both builds in turn on one machine of 32 cores that ran nothing else. The three workloads ran
side by side, on 12, 8 and 12 cores. Each cell has seeds 7111, 7112 and 7113, and no run had a violation.

| | fc2e646a | divided |
|---|---|---|
| `duel-busy`, time ÷ ideal, p50 | 1.84, 1.68, 1.64 | 1.88, 1.76, 1.70 |
| its p95 | 2.47, 2.12, 2.03 | 3.11, 2.12, 2.10 |
| its relays busy | 82%, 85%, 83% | 80%, 83%, 86% |
| its relays' processor seconds for a GB | 301, 282, 281 | 306, 288, 279 |
| `single-hidden`, time ÷ ideal | 1.07, 1.07, 1.06 | 1.08, 1.07, 1.07 |
| `sprint`, Mbit/s | 221, 235, 226 | 220, 218, 245 |
| its relays' processor seconds for a GB | 43, 42, 43 | 42, 42, 40 |

The processor time is unchanged. Since both builds make the same decisions, the pair of 2.47 and 3.11 shows how far chance alone
moves the 95th percentile of 40 downloads.
