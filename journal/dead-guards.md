# Recovering from dead guards

## The problem

Only the relay list could replace a guard or a lane's middle. With all six dead, a user waited twelve minutes for the next list,
or for as long as the authorities were away. A lane needs two relays, so that struck about one seeder in six when half of the relays left.
But every new guard is another chance for an attacker's relay, so whoever can break links must not be able to cause many draws.

## The design

| rule | why |
|---|---|
| A failed guard returns only after it has passed a test | It used to return when its backoff ended, and then displaced a working reserve until it had failed again |
| When links fail, the user pings the suspects and the next guards together. If another answers, and no suspect has within 0.4 s, the suspects are dead | That is evidence about the user's own line. It replaces a blind wait of 8 s, after which an outage of that line also moved circuits to the reserves |
| After 15 s with every guard or middle dead, the user asks six **spares**, in a fixed order | With the authorities away, only a new relay can show that the line works. The spares are a second sample, kept like the first, so blocking them draws no others |
| A spare is adopted if it answers, the guards then fail once more, and a circuit through it then passes | A line that has just returned adopts nothing |
| At most two spares are adopted until their terms end, 40 to 120 days later. The count is saved | This is the whole budget of a peer that can flood every middle |
| A spare's middle is tested before the lane exists, and a dead one is passed over | No guard ever gets a second middle from a recovery. Drawn blindly, half of the budget would go to dead lanes just when it is needed |
| A middle that refuses circuits is not dead | Overload would otherwise spend everybody's budget |

## Times

The longest time without a verified piece, in seconds. These are simulations of one download from one hidden seeder at 4 Mbit/s, among 40 relays
with the production timings. `tests/directory/test_dead_guards.py` has smaller forms of the scenes. The first column is from 3331745e.

| scene | before | first version, seed 1 or 15 | as built, seed 2 or 15 |
|---|---|---|---|
| three of the reader's guards die | 15 | 8 | 7 |
| three of the seeder's | | 8 | 7 |
| all six of the reader's | 731 | 40 | 31 |
| all six of the seeder's | 746 | 41 | 31 |
| half of the relays leave, and take all six lanes (seed 15) | 735 | 68 | 40 |
| the same, with no authorities | over 600 | 59 | 42 |

The first version waited 20 s, and began that wait up to ten seconds late, because each round of tests kept taking in more guards. Seed 15 is the
one on which that was found, so its last column is not a fresh sample.

**Three guards take 7 s, where the aim was 5.** In one trace, the links were declared dead after 3.4 s, the reserves were in use at 4.7 s, and the
seeder had joined a new circuit at 7.2 s. Suspecting the guards after one second of silence would save about two, by calculation. It would still miss the aim,
and would show the reserves the address of everybody whose line fades for a second, so we did not build it. Standing links to the reserves would do so always.

## What an attacker gains

[The threat model](../docs/threat-model.md#when-every-guard-is-dead) has the figures for becoming a guard. A provider that blocks every relay but its own
gains the most, since it needs only one of the six spares. Three spares would halve that gain, but all three would be dead in one of eight outages that take half of the relays.

Successive middles are unchanged: a day of
flooding every middle off the list shows one guard through 14 of them either way, and 25 middles in all with spares, against 23.

    python -m tests.attackers.side_channels.successive_middles

## When a third of the relays die

A lane needs two relays, so half of all lanes then die, and a third of the seeders have fewer than three left until a new list comes. On `evening`, lanes had held back half of all connections after its deaths. We expected
to need spares sooner: whenever fewer than three lanes work, within the same budget of two.

    python -m lab.experiments.flow_model "until=401 delist_s=720" "until=401 delist_s=720 spare_below=3" --workloads thinned --seeds 4 --in-full

| 300 relays and 1,000 downloads, in the model | relays busy, 56 s after the deaths | connections that lanes hold back: before; 56 s after |
|---|---|---|
| the list drops the dead after 25 s | 94% | 38%; 32% |
| after twelve minutes | 94% | 38%; 30% |
| and spares stand in below three lanes | 94% | 38%; 28% |
| or all six lanes are used | 94% | 35%; 29% |

With packets (76 relays at a quarter of their speed, 62 long downloads, 22 relays killed, seeds 7414 and 7416), 65-81% of the connections died. Relays were as busy as before after 10-15 s, and a lane was the fullest hop of 4-15% of the connections.
**So lanes do not limit a full network that has lost relays at random, and we changed nothing.** Earlier spares would also have let a peer reach them by flooding four middles, and not six.

`evening` is different, because it kills the four *busiest* relays of 50, and throttles the next four. In a traced run one seeder's three lanes each crossed a throttled relay, at 6-9 chunks a second, while its fourth guard had room but no listed middle.
One guard of 14 Mbit/s carried 108 connections, beside a `seed` relay of 12 that carried none as a guard and was 37% busy. Every cure for that is a further guard or middle, at a moment that a peer can bring about.
[Those that we built](pinned-hops.md#after-many-relays-die) gained nothing, except for six lanes at all times.

## What remains

- Until some spare or authority has answered, which takes about 25 s, a user with six dead guards cannot tell them from blocked UDP. Its message names both causes.
- After a recovery, a user has one guard until others return or the list replaces them.
- Six spares can all be dead too: one time in eight, if 70% of the relays have gone.
- Spares are found by sending to them, so a user whose own line is down for half a minute sends packets towards relays that are not its guards.
