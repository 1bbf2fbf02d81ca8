# A flood makes a relay forget a recorded CREATE

**Found by.** A reviewer of the threat model.

**How it showed.** A relay remembers between 32,768 and 65,536 CREATE cells, and its onion key lasts for days. In the simulator, one
address made a 50 Mbit/s relay forget a cell in 1,639 s, and ten addresses in 662 s (`python -m lab.experiments.replay_flood`). Either
sent 65,537 cells, or 81 MB, for one replay. A busy relay's own traffic does the same for nothing.

**Cause.** The memory is bounded, and a CREATE has no date.

**Fix.** Open. The replay makes an honest hop repeat its extension, which only the next hop can recognise. The attack therefore needs
hostile relays on both sides of it, and those can [match the original's timing](../../docs/threat-model.md#not-promised) anyway. A
replayed request has no effect at the last hop.

**Test.** `test_no_number_of_later_creates_lets_a_recorded_one_be_answered_again`, a strict expected failure.

**Cost.** None.

**Failed attempts.** A Bloom filter for each onion key was built (`python -m lab.experiments.replay_filter`). Two filters of 3 MiB take the cache's share of memory.
Neither is ever cleared. At two million cells the relay makes a new key, and erases the oldest with its filter. A filter still knew its first cell after five million, and
wrongly refused 0.01% of new cells after one million, 0.20% after two, 1.96% after three and 13.13% after five. A cell took 5.7 microseconds instead of 1.0.

In three simulated hours with a real network's periods, four users each tried a circuit a minute through a flooded relay. The flood went straight into the
filter, and both were 256 times smaller. Each row is one run.

| flood, cells a second | which is | new keys | honest circuits that failed |
|---|---|---|---|
| 0 | | 0 | 0 |
| 100 | the ten addresses above | 0 | 0 |
| 540 | all that a relay of 50 Mbit/s admits | 2 | 0.1% |
| 1,080 | of 100 Mbit/s | 4 | 0.4% |
| 2,700 | of 250 Mbit/s | 9 | **24%** |

So the filter works at slow relays, but a flood takes the fastest, which are the guards, away from users whose lists are a few minutes old. The flooder used only the listed key, and
could do more harm by filling the older one's filter. The filters would also have to be saved, with reserved room for a full disk, which is twelve times what is saved now, and was not built. An outage
that any stranger can cause is worse than a replay that needs two hostile relays, so it was not kept. Still to try is a filter that forgets, as the cache does, when a key is too young to replace.

**Rejected unbuilt.** These would also cover [a power cut](replays_are_forgotten_at_a_restart.md) and [a full disk](full_disk_forgets_replays.md).

- *List the next key in advance, and move to it before the cache forgets.* At the rate above, ten addresses use up a key in 331 s, and a list
  takes 600 s to be signed and longer to spread. With any fixed number of spare keys, they could keep a relay out of service for good. Each key
  would also add 34 bytes to every record.
- *Answer a CREATE under a doubtful key with a cookie, which the originator must repeat.* This needs no list, and no flood defeats it. But it
  costs a round trip of the whole path for each such hop, and every busy relay would always be in that state. Users of 0.2.0 could use none of them, so it
  has to wait for a new version of the protocol.
