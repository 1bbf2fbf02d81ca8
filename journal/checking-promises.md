# Checking the promises

The authors' tests share the authors' blind spots. So someone who had written none of the code listed
[the promises](../docs/promise-list.md), built a check that looks only from outside, and then read the code for ways to
break them.

## The check

One storm (`tests/promises/storm.py`) and one set of checks (`record.py`) serve two stages. Real commands show
what only an operating system can: signals, locks, SQLite, exit codes, memory. The simulator runs outages of minutes,
and looks at the disk before every change to it. Real processes use the lab's emulated line, so they need no root.

- **Downloaders are struck by their progress, not by the clock.** Otherwise a fast machine finishes before the fault,
  and a slow one has nothing to lose yet.
- **A power cut without root:** the launcher notes every write and `fsync`, and the checker zeroes what was never
  synced.
- **Delay is asserted only in virtual time.** On real processes it is just recorded.
- **The bugs planted in real processes share one network**, one to a node. That takes one run instead of twelve, and
  also shows that no innocent node is blamed.

Two plants had to be done again. A first-come, first-served queue starved the pings altogether, which any check would
notice; plain round robin is the subtler bug. And a downloader that never replaced a connection still finished, on
invitations that it had sent before the seeder died, so the seeder now stays away until those have failed.

## What it found

**The storms found nothing**, on the first run or since. Nor did 19 kinds of disaster with three seeds each, nor about
100 runs of a throwaway script in which seeders and a downloader sent plausible nonsense. Everything below came from
reading the code, and then building the case. Each was reproduced before it was fixed, and
`tests/promises/test_findings.py` keeps the first six.

| what happened | why | what we did |
|---|---|---|
| Another program cut an unfinished file short, or wrote in it, while the download ran. It was **saved with wrong bytes** | Pieces of the current run were never read again, and later writes gave the file its right size | A large draft whose size or time is not as we left it is read again before it is saved |
| Get one edition, move it away, get a newer one of the same name, and run the first command again. It **overwrote the newer edition's files, or mixed the two**, and said `saved` | The ledger took whatever stood under the name for its own, and a difference for damage | Before it mends anything or accepts extra files, the store looks at which link was last saved there |
| A download **stopped for good** after the only seeder's disk failed for a moment (2 of 8 seeds) | LACK went out on the connection that asked, but HAVE goes only to the watching one, which had never heard of the loss | A download with nothing to do asks again every 15 s for all that each peer holds |
| A seeder restarted with its clock 20 minutes back, as one without a battery does. A running download **ignored it until the clock caught up** | Record versions follow the clock | After four failed invitations, any record of that peer is accepted |
| A seeder that claimed a round trip of a minute, and withheld chunks, stretched a 13 s download to as much as 64 s | A connection was not measured until one claimed round trip had passed | That grace is 5 s at most. The same twelve seeds then took 12.5 to 16 s |
| `share` **never said why** it could not be found | Only downloads and relays explained their waits | It reports `waiting` too |
| Two hundred downloads at once on a 1 Mbit/s uplink: **none finished** in 300 s. A hundred took 44 s | Their lookups and spare circuits alone fill the uplink, time out, and are built again | The daemon runs 32 at a time, and one that gets nothing for a minute goes to the back (`client/download_queue.py`) |
| The volunteer's guide asked for 128 MB. With every table full, a relay weighs **202 MiB**, and 216 after five floods in 700 s | Each table had been flooded and weighed alone | The guide says 256 MB, as the service file already did |

For the many downloads we first tried holding lookups back while the uplink is behind. That was worse: a hundred took
106 s, and of three hundred, five finished. Probably the lookups that did get through still took the whole uplink with
their polls.

The storms are small: they missed a livelock that took thin uplinks and a hundred seeders, which the lab's full
population showed. We filled the ring store, and still missed a way to crash a relay whose store is full.
[Fuzzing](fuzzing.md) found it.

## Tests that were changed after they were written

We read the history of every assertion, limit and seed under `tests/`, and ran the earlier version wherever it might be
stricter.

| test | the change | verdict |
|---|---|---|
| a saturated relay is not under-rated (`directory/test_listing.py`) | 5 Mbit/s instead of 2, and no restart of the authorities | A different case, not a stricter one. Both pass on seeds 1 to 8, and the old one is back beside the new |
| a flooded relay (`attackers/flooded_relay.py`) | Compared with the same window of a calm run, not with an earlier one | The old measure passed too, at 51 to 85% against a limit of 50. It now takes the higher of the two baselines, which is stricter than either |
| acknowledgements beside seeding (`link/test_uplink.py`) | The median instead of the maximum | **Loosened.** The old assertion fails, 352 ms against 215, while a thin uplink is first probed. The maximum is now asserted from 20 s on, and the first seconds are a [known limit](uplink-estimator.md) |
| damaged pieces are fetched again (`swarm/download/test_downloads.py`) | The case without a restart now has a 60 s outage | **Narrowed, with the code,** which read back only downloads of over 45 s. That broke the first promise, so [both have been put back](store.md#reading-back) |
| the planted wrong bytes (`promises/bugs.py`) | The plant also blinds reading back | Otherwise nothing wrong is ever shown, and the check has nothing to catch |
| power cuts (`store/test_crashes.py`) | `operator.eq` instead of `==` | The same comparison |
| new keys lose no cell (`link/test_links.py`) | Gaps instead of a count | As strict, once the link is open |

## Two tests that only their author had read

Each was run with its fix taken out, and with other seeds.

| `swarm/upload/test_thin_uplink.py`: most cells queued (limit 500), seeds 1, 2, 3 | with the fix | without |
|---|---|---|
| cut off after 6 s, as first written | 222, 189, 237 | **363**, 1,034, 542 |
| cut off after 15 s, when it knows the whole swarm (added) | 246, 200, 141 | 10,468 and never finishes, 718, 550 |

The test uses seed 1. It did fail without its fix when it was written (585), but a few commits later it passed, and it
never showed the livelock itself. The second case does, and the first stays beside it. After the later changes to
bidding and to replacing connections, the second case livelocks without the fix on all three seeds, and the first on
seed 1 too.

| `directory/test_rush.py`, seed 1 | slowness (limit 6) | waste (2) | queue (1.5 s) |
|---|---|---|---|
| as built; seeds 2 to 5 gave 4.2-4.6, 1.5 and 0.3-0.8 | 3.8 | 1.5 | 0.6 |
| authorities never say BUSY | 4.6 | **4.5** | **46** |
| newcomers come back within 0.5 s | 2.5 | **2.3** | 1.1 |
| authorities say BUSY at 2 ms of queue | **14.5** | 1.6 | 0.2 |
| newcomers back off far too fast | **11.5** | 1.5 | 0.6 |

Each limit catches a fault. The one on slowness does not guard the original fix, but its cure being overdone.

## Later changes to fault tests

Each was read by someone other than its author, and run with its fix taken out.

| test | without the fix | verdict |
|---|---|---|
| damaged pieces are fetched again; rot during a long wait | both fail | Stricter than before |
| the thin uplink, both cases | neither finishes | Stricter than before |
| a piece that was unreadable for a moment, whose second fault had stopped firing | 3 of 8 seeds hang | As strict |
| the death of the busiest guard: "80% of full speed after 2.5 s" became "costs under 3 s" | all 20 seeds still pass without a seeder's weights | **Loosened.** The first bound is back beside it, for the median of 20 seeds: 93%, and about 70% without the weights. Four seeds miss it, with 71-79% |

## A second reading, of the store and the commands

| what happened | what we did |
|---|---|
| With a daemon, `share` of a folder that had changed printed its **old link** | It is read again, and a new link is pointed out, also after a restart |
| `catalogue publish` would share a folder that held the home, **with its keys** | Refused, as by `share` |
| `verify` of the folder around a damaged download, or inside it, or of a symbolic link to it, said **intact** | Refused, naming the download. Any first check says that it is one |
| `get` on a damaged file in a read-only folder made **another copy every 3 s**. A read-only file left view, and could never be mended | One copy; the file is made writable; the wait says what to do |
| A folder or link put in a seeded file's place was moved into staging, where `remove --discard` would delete it | Left where it is, and the download stops |
| In a locale other than UTF-8, names with accents crashed `get` and `verify` | The command restarts itself in Python's UTF-8 mode |

## A second check, after a round of speed work

Somebody else again listed the promises afresh, ran the storms, and read what had changed: the C module, the resting
driver, reading back, bidding, the authorities' queues, loss reports, path choice and catalogue keys.
Again **the storms found nothing**: not in 7 real and 56 simulated ones while the work was landing, nor on the
[final code](../docs/promises.md), where every planted bug was still caught.

| what happened | why | what we did |
|---|---|---|
| A publisher's home came back from a backup. `catalogue publish` said **published** of an edition that readers ignore | It signed with a key that had been replaced, or reused the backup's pointer because the holdings were the same | It reads the ring before it announces, which takes some five seconds, and stops if a newer pointer is there (`client/tasks/publish.py`). If every copy of that has lapsed, it still cannot know |
| The test of a briefly unreadable piece failed on all eight seeds, though every download finished | Its second fault needed a read 27 to 30 s after the first, and the downloader had come to ask at other times | Replaced, with the same seeds and limit: the fault is now sure to happen, and the seeder's retry is moved to follow it. Without the fix it guards, 3 of 8 seeds hang, against 2 when it was first written |

Reading back was planted with two bugs by hand: new pieces are never doubted, and every checksum matches. Two tests in
`swarm/download/test_downloads.py` fail for each. The storms rot a disk only across a restart, so they do not test this.

## Storms that can find something

An outside check of 79e9ced broke three promises that every storm had upheld. The storms had three faults.

**They counted looks that could not fail.** A download shows its files only at its last moment, so 20 of some 470 looks
in a storm saw any. Now every other downloader starts with half of its files in view, and 4,487 of 10,752 looks see some
(seeds 5 to 24). Only those count. Every check yields its trials, passed or failed, so that one which was never tried
shows.

**One check could not fail at all.** It allowed a user six guards, and the suite's storms had four or six on a side. A
user who was never harmed has no need of a stand-in, and is now held to three. That catches the planted bug on seed 1.
Seeds 2 to 4 have eight relays, most of them harmed, and give no evidence either way, so a storm of 30 relays runs too.
Thirteen of those blamed nobody who was innocent.

**They left out most of the product.** `tests/promises/everyday/` covers the daemon, the player, catalogues, mirrors,
bags, `verify` and edits.

| check | what it finds in 79e9ced |
|---|---|
| `saved_means_right` | A small file that rots in view is saved |
| `streamed_bytes_are_right` | The player is sent another file's bytes when the folder is shared again |
| `damage_is_never_called_intact` | `verify` passes a mirror's folder, and a download whose records are damaged or gone |
| `edits_are_never_lost` | Restoring overwrites an edit through a hard link; `--accept` undoes a swap |
| `links_follow_the_bytes` | A folder whose files swapped names keeps its link |
| `verified_bytes_survive` | The daemon's figure falls after a kill |
| `bare_mount_points_stay_empty` | A download starts again where its disk had been |
| `nothing_crashes` | A bad `bagit.txt` ends the daemon |
| `work_gets_done` | No end after an emptied destination, a stray `.DS_Store`, or a shared disk's return; no answer after a crowd at the page; no start with a damaged home |

Six more checks were made to fail by a throwaway wrapper around the command that lied or did damage.
`editions_never_go_back` had not been seen to fail, and [now has a planted bug](storm-over-machines.md#tests-that-had-become-looser).

Our first version missed two known defects. Its small file shared a piece with unfinished ones, and was read back with
them. And its owner shared a folder on a disk, whose absence is plain, where the defect needs the mount point itself.
Each victim suffers one special harm, and that one last: a hang would hide later defects, and a restart reads everything
again, which covers for earlier ones.

It does not cover a mirror on a thin line, a relay's memory, disks that ignore case, or power cuts under a daemon.

## Two writers in one folder

An update and a repair were each safe at every crash, and had never met. `tests/promises/updating.py` makes them meet,
by keeping one edition's seeder away until the other's work is done. Its scenes came from reading the code, and four of
them failed:

| what happened | the rule now |
|---|---|
| An update overtook a repair, which then put a file of the old edition into the new one | Before its renames, a repair looks again at which edition is there, under a lock that an update takes too |
| A daemon was mending an old edition that nobody seeded, and kept its lock, so the update waited for ever | A download that is not whole stops for its own update |
| An update was made while the daemon was down. The daemon fetched the old edition's dropped file back, and `verify` passed the result | A download whose record has gone does not begin again over another edition, unless it is asked to |
| Of two updates in a daemon, the earlier finished last, and replaced the later | Saving an update removes those that were asked for before it |

The repair could not simply take the download's own lock: a `get` of other files may hold that for days. The same
reading found that a mirror which made room deleted a file that somebody had edited without changing its size. It now
hashes each file first, so a rotten one stays too.

## A third check, after lanes and the new controller

[The runs](#the-runs-of-the-third-check) broke none of the five promises. They found these things.

| finding | outcome |
|---|---|
| The everyday storm swapped two files by renaming, and expected a plain `verify` to undo that. A changed date now marks an edit, so the step passed only if both files had been written in one tick of the clock. | The test was wrong. Its swap now keeps the dates, and the renaming is a fifth kind of damage, undone with `--repair`. Somebody else judged that as strict. |
| `test_trouble.py` missed its limit after a guard's death on 6 seeds of 120, where 4 are allowed. Over 360 seeds it missed 12, and c5145e2 missed 10. | The controller was fixed (b084d9c). It then missed 4 of the test's seeds, which is still at the limit, and 3 of 360 others. |
| A test that refused introductions do not count against a seeder had been cut from 15 s to 1 s, and failed at 15 s. | The seeder is no longer forgotten, and the test runs for 150 s. The download still backs off from that seeder, on purpose. |
| A slow seeder can keep a download from a fast one that has returned. With one connection, only resampling tries another peer. It does so once in two minutes, and never in the last 800 chunks. | c5145e2 was no better. It has [since been fixed](bugs/sim_two_slow_seeders_keep_a_download.md). |

These trials in the simulator, at a667c33, found nothing. When all three of a hidden seeder's guards died, or all three
middles, the next megabyte came within 19 s. A seeder whose parity alone was wrong delayed none of 60 small downloads
beyond 12 s. A download that the controller took for one of 20 GB kept pace with 49 small ones on relays that refused
circuits and restarted.

### The runs of the third check

The table lists the seeds of each run. None had been used by the code's authors. The first round ran on commit 01938b2,
unless another is named, and the second on a667c33. "Held" means that every check passed.

| run | first round | second round | result |
|---|---|---|---|
| `processes` | 3101 to 3103 | 4101 to 4103 | held, through 174 faults |
| `simulated` | 31001 to 31030, 31101 to 31130, 31201 to 31230 | 41001 to 41040 | held, through 4,756 faults |
| `simulated`, on 30 relays | 33001 to 33008, at f3395a8 | 43001 to 43008 | held, through 599 faults |
| `simulated`, with 8 relays behind NAT | 32001 to 32004, and at f3395a8 to 32016 | 42001 to 42014 | held, through 1,085 faults |
| `everyday` | 3101 to 3103 | 4101 and 4102 | **failed** in the first round, on all three seeds, in [a step that was itself wrong](#a-third-check-after-lanes-and-the-new-controller). It held in the second |
| `updating` | 3101 | 4101 and 4102 | held, through 198 faults |
| `crowding` | 3101 and 3102 | 4101 to 4104 | held. On seed 4103 one of the bystanders' 72 connections was replaced, and we do not know why |
| `brimming`; `mirroring` | both, at f3395a8 | `brimming` | held |
| `MAYHEM_SEEDS=FIRST:END pytest tests/swarm/test_mayhem.py` | 31000:31100 | 41000:41100 | held |
| `siege` | twice at f3395a8 | at 074c823 | The relay stayed under 170 MiB. **One run failed its own condition:** only 1,229 circuits lasted, where a fair trial needs 5,220. The machine was busy, as it was when the same condition failed at 4afbd0d. We have not found why the circuits closed |

After the last changes to relays' admission and links, at 3173f13, these held too, through 2,034 faults:
`simulated 51001 51040`, `simulated 52001 52012 0 8`, `processes 5101 5102`, `everyday 5101` and `updating 5101`. So did
`crowding 5101 5103`, `brimming`, `MAYHEM_SEEDS=51000:51060`, and one `siege`, with 171 MiB.

`crowding` also compares the gaps between cells on healthy circuits, before and after a quarter of the crowd turns
lossy. That comparison was once an expected failure, and now passes: on all six seeds in the table, the gaps (p99) were
shorter afterwards.

## A fourth check, after the renaming

About 2,000 names had changed, and the documents had been rewritten. [The runs](../docs/promises.md#the-latest-runs)
broke the third promise in one case, and no other promise.

**The crowding check skipped the hardest 20 seconds.** It let the crowd start before it measured. We noticed because one
seed of the README's full crowd added 352 ms, where the others added under 30. This is what a quiet circuit gains from
the start of the crowd until 25 s after its last downloader has started, in the simulator, on seed 6121:

| circuits, and how they start | commit | added delay, p99 | above 50 ms until |
|---|---|---|---|
| 2,000 at once, on 50 Mbit/s | 7290eac | 4,254 ms (4,055 on seed 6122) | 22 s |
| the same | 3f85e29 | 4,237 ms | 21 s |
| the same | c5145e2 | 611 ms | 4 s |
| 2,000 over a minute | 7290eac | 15 ms | |
| 1,000 at once; 500 at once | 7290eac | 44 ms; 14 ms | |
| 96 at once, on 10 Mbit/s | 7290eac | 161 ms | 2 s |

Each new circuit has 16 cells of credit, and the fair queue's virtual time stood still for 8 to 12 s while that credit
was served. We guessed that the quiet circuit's own credit then runs out, but a trial that renewed it did not help. We
have not found which change after c5145e2 made the delay longer.

[The fix](queue.md) rations the credit of new circuits. With it, the first case above added 32 ms on seeds 8121 and 8122
at 8b8895c, and 14 ms on seed 9121 at f72c568. The last case added 48 and 44 ms at 8b8895c, which is close to the bound,
and `test_simulated.py` now asserts it. These trials gave relays 1 Gbit/s downlinks. With 100 Mbit/s, 2,000 circuits
still added 140 and 289 ms at 8b8895c.

**The new rules for relays** were pressed by running storms with one limit changed, on six seeds each.

| rule | trial | result |
|---|---|---|
| Idle circuits are evicted | Tables of 16 circuits, so that 176 idle circuits were evicted (seeds 64001 to 64006) | Every check held. |
| The reordering window | A quarter of all datagrams up to 1.2 s late (64101 to 64106) | Every check held. |
| A resumed download's age | Each stored megabyte counted as 20 GB (64201 to 64206) | Every check held. |
| Relays' links are protected | Tables of 20 links, among 20 relays (64301 to 64306) | Every download finished, but each storm refused 129 to 1,623 links, against none without the protection. **On seed 64303 `guards_are_kept` failed:** an unharmed user entered through four relays. A later trace of that seed explained it. So small a table also refuses the authorities, one guard was therefore delisted, and the user rightly called on a reserve. The cause is [a full table](bugs/sim_one_relay_fills_link_table.md), and not the choice of guards. |
| The same, at full size | 9,408 idle links to one relay | The table shrinks to its limit under memory pressure, even if every link is a relay's. With 3,000 relays, 69 links were refused needlessly, because the search for an idle link examined only 128. That has [since been fixed](bugs/relays_links_hide_idle_ones.md). |
| Two repeated CREATEs are free | Four relays and six users repeat every CREATE (65001 to 65003) | A quiet circuit gained nothing. A download kept 48-65% of its rate, against 52-75% with one free repeat. |

The correction for slow turns of the event loop was only read, and exercised by the storms' paused processes.

**The renaming blunted no check.** Apart from identifiers, the storms' syntax trees are those of 3f85e29, with one added
test. The model's owner now confirms the daemon's questions where a real owner would. Every planted bug was caught, and
so were eight destructive calls that we planted for `store/test_removal.py` to find. Sections 1 and 4 to 6 of the
protocol, and parts of sections 2 and 3, mean what they meant at 3f85e29, apart from the rules that were added.

**The lab's stamped datagrams** (4fe1734) left the storms' delays, losses and queues as they were, because the storms
still use the old mode. By our reading, the change did stop the C module from segmenting the storms' datagrams, which
were no longer of the size that it expected. The storms' launcher now restores that size. In the new mode, each datagram
meets the same uplink queue, loss, route delay and downlink queue as before. Only the delay that a sender's pause used
to add to datagrams already sent is gone. The new mode relies on the machines' clocks, and does not check them: an error
of 20 ms shortens one direction of a route by that much, and lengthens the other.

**An outside reviewer's 34 scripts for earlier defects** ran at 7290eac, 5656115 and 8b8895c, and 32 passed unchanged
each time. One patches internals that have been renamed, and passes with the new names. The other damages a file in a
way that changes its date, and expects a plain `verify` to undo that, which `verify` now deliberately refuses. Two
variants replace it: one keeps the date, and one adds `--repair`. Both pass, and both still show the defect at c5145e2.

## The runs up to 31185487, in brief

**The storm over whole machines** broke promises on 7 of 8 seeds at e2e0ed49. On the commits that fixed those bugs it
found two more: a download that stopped for good after the list of relays had shrunk to one, and a `get` that did not
wait for a full disk. At be7f61bf it found a download that did not say why it stood still, and a first start that did not
wait for a full disk. [The journal](storm-over-machines.md#the-runs) has every run with its commit, and
[those that missed the bound on delay](storm-over-machines.md#the-delay-in-the-siege).

**Its latest three seeds, 50001 to 50003, all missed the bound on delay,** by adding 60 to 729 ms, on three to six cores of an overloaded machine.
The first also found [a download that stayed with slow seeders](storm-over-machines.md#one-queue-for-turns), which has been fixed. Every other check held.

The nine seeds before those, 40037 to 40045, held every check, at commits from 1bdab2c8 to c980967f. Seeds 40035 and 40036 failed checks that
[were themselves wrong](storm-over-machines.md#mistakes-in-the-checks). Seed 41006 of its first form showed
[a bug](bugs/mirror_hides_a_newer_edition_that_it_knows_of.md) that broke P46 and P51, and has since been fixed. Independent testers went on finding bugs
outside the storms until the last changes, so more probably remain than the README lists.

Of the 22 seeds before those, 40013 to 40034, 19 held every check that they tried, at commits from 373fba53 to c1f479bf. The other three missed the bound on
delay, by adding 57 to 63 ms to the median, while two storms shared ten cores. One of them also showed a mistake in a check. With ten cores to itself,
the siege added 23 to 40 ms. Its 99th percentile, which the storm does not judge, was then 38 to 100 ms on a busy or overloaded machine.
[Further checks](storm-over-machines.md#other-checks-from-373fba53-to-16b3b791) by an independent tester broke P16, P18, P23, P24, P67,
P77 and P94, and `everyday` failed once. What is left of those bugs is in the [known issues](../docs/known-issues.md). P69 [does not hold as it is worded](bugs/a_seeders_last_hop_can_repeat_a_relay.md): a
hidden seeder accepts whichever last hop the downloader names, even its own guard or middle, as the protocol has always required.

The rest of this section is about the older storms, at earlier commits.

**Four promises held in every run. The third failed while a large crowd of circuits started at once,** and 442350a fixed
most of that ([what remains](../docs/promise-list.md)). None of these seeds had been used by the code's authors. "Held" means
that every check passed. [The journal](checking-promises.md#the-runs-of-the-third-check) has the earlier
runs.

| run | seeds, at 7290eac | repeated after later fixes | result |
|---|---|---|---|
| `processes` | 6101 to 6103 | 7101 to 7103 at 5656115; 8101 and 8102 at 8b8895c | held, through 232 faults |
| `simulated` | 61001 to 61060 | 71001 to 71020 at 5656115; 81001 to 81009 at 8b8895c; 91001 and 91002 at f72c568 | held, through 3,228 faults |
| `simulated`, on 30 relays | 63001 to 63008 | | held, through 290 faults |
| `simulated`, with 8 relays behind NAT | 62001 to 62012 | | held, through 451 faults |
| `everyday`; `updating`; `mirroring` | | 6101, 6101 and one run, at ec0389e | held |
| `crowding` | 6101 to 6104 | 7101 at 5656115; 8101 to 8104 at 8b8895c; 9101 to 9103 at f72c568 | A running crowd added 21 to 38 ms. A starting crowd added **150 ms** at 5656115, and 45 to 48 ms since the fix |
| `crowding`, 50 circuits | 6106 to 6108 | | held, with gaps of at most 123 ms (p99) |
| `crowding`, 2,000 circuits on 50 Mbit/s | 6111 to 6113 | 6111 and 8111 at 8b8895c | A running crowd added **352**, 13 and 24 ms before the fix, and 12 ms twice after it. A starting crowd added **3.4 and 1.2 s** before (two seeds measured), and **140 and 289 ms** after. Gaps were at most 1.1 s (p99). Only about half of the requested circuits were open |
| `brimming`; `siege` | one run each | | held, with 164 and 170 MiB |
| the planted bugs in `promises/` and `model/` | all | those in `model/` at ec0389e, and those in real processes at 5656115 | every bug was caught |

### The five promises: planted bugs and figures

| promise | test | planted bug | latest figure |
|---|---|---|---|
| **1. Saved means right.** Whatever is visible under `DIR/NAME` is a whole file of the collection, and after `saved` all of them are there | storms; `store/test_crashes.py` cuts the power at every disk operation; `swarm/download/test_liars.py`; rot before `saved`, `swarm/download/test_downloads.py` | stores a flipped bit; shows its drafts; leaves a file out | no wrong file in 18,096 looks that saw one, over the 83 storms at 7290eac |
| **2. Verified pieces survive**, and the download resumes | storms; `promises/test_disasters.py`, where every node fails at once; `swarm/download/test_downloads.py` | never syncs; forgets its pieces; never replaces a connection | no verified byte lost in those storms' 2,925 faults, 164 of them power cuts. Every download finished, at most 28 s after the last outage |
| **3. One circuit's trouble delays others by a bounded time:** 50 ms at the 99th percentile, for a quiet circuit. A busy circuit's gaps are at most 250 ms among 50 circuits, and 3 s among 2,000 | `promises/crowding.py`; `yardstick/judge.py crowd` | plain round robin | 21 to 38 ms added by 96 circuits on 10 Mbit/s relays, a quarter of them at 30% loss (simulated). With 2,000 circuits on real processes, 28 to 37 ms, and 81 to 936 ms in six trial runs, two of them unexplained ([those runs](performance-history.md#beside-tor-and-tribler)). At 2c8f69c, on machines that paused, 15 of 24 runs met the bound, and the worst added 1,046 ms ([journal](pauses.md)). At dc9b1fd3, 10 of 18 runs met it in every phase, and six of the others ran while the machine stalled ([every run](provoked-crowds.md)). At b4449f90 and babf283f, 15 of 18 did, including all ten plain ones. The others added 53, 62 and 165 ms while the crowd started |
| **4. A relay's memory is bounded:** 256 MiB under any load | storms; `promises/brimming.py` fills every table at once; `promises/siege.py` makes each table entry heavy, in the real command; `relay/test_budget.py` | queues without a limit | Since [the budget](relay-memory.md): 190 MiB under siege, with old lists, introductions and a full socket, and 173 MiB in the siege on real sockets. A lighter siege reached 307 before the budget. It was 164 MiB with 7,736 links, 6,144 circuits, 16,384 announcements and a full queue. At most 76 MiB in a storm |
| **5. No single relay is next to both ends of a transfer** ([the exact words](../docs/threat-model.md#any-one-relay)) | storms: who sent datagrams to whom; `attackers/test_one_relay.py`: all that relays decrypt, by role and by address; `attackers/test_side_channels.py` for shared guards | enters on the wrong side; no sides at all | no relay next to both in any storm, or in [10,000 audited transfers](../docs/threat-model.md#any-one-relay) |

## The archivist's guide, followed literally

At c1f479bf, a developer who had not written the guide typed its terminal commands on `python -m lab playground`, but did not try the page or a restore.
All worked. Four passages were clarified, and `list` was found to advise `share` for a catalogue's edited collection, which needs `catalogue publish`.

## Noticed, and left

The findings below were left at the time. Four have since been fixed: [the repair](bugs/waiting_repair_undoes_accepted_edit.md),
[the empty file](bugs/interrupted_rekey_cannot_be_repeated.md), [the clocks](bugs/two_fast_clocks_stop_lists_for_a_year.md) and
[piece four million](bugs/seeder_swells_downloader_with_requests.md). A relay that the authorities turn away also asks other relays. If nobody
has anything newer for it, it still serves its old list, which misleads only [a restored directory](bugs/damaged_colleague_confirms_a_restored_directory.md).

- A repair of somebody's own folder asks only at its start whether the changes have been shared since. An edit that is
  shared or accepted while the repair waits for a seeder is undone, by our reading, and kept in `replaced`.

- By our reading, a relay with an old disk, if every authority says that it is busy, uses and serves its old list until
  its next round. That costs time only, for nobody goes back to an older list.
- If the first `catalogue rekey` is killed between making its file and writing it, the empty file is refused until
  somebody deletes it. The key is still in the home.
- By our reading, if a majority of the authorities sign with clocks that are a day ahead, no newer list can follow until
  that day comes. Downloads go on with the last one.
- A peer can name piece four million in its holdings, and so make each operation on them handle half a megabyte. It is
  bounded, and we did not measure what it costs.

## A storm with packing, TCP and background downloads

Storm 50006 ran once on 70ea21fb, with 226 faults, at a mean load of 67. Forty checks held, and `work_finishes` broke: the reader without UDP
got nothing in 837 s, because its path silently dropped TCP's full-size packets. Streams now use segments of 1,220 bytes. That reader also kept the
storm from its last stages, so seven checks were not tried, the 50 ms of the third promise among them. [Later storms](storm-over-machines.md#the-runs) show that the fix holds.

## What 0.2.0 promises less

The README, the table of promises and the protocol at 820e43f4 were compared with those of 3331745e, sentence by sentence.
These promise less by design. Each is stated where it applies.

| promise | what is less | why |
|---|---|---|
| P9, P12, P38, P51 | A copied or restored home waits for its owner, instead of catching up by itself | [Restored homes](restored-homes.md) |
| P55 | A person's own files are repaired only by a confirmed plan | [Repair plans](repair-plans.md) |
| P61 | A failed request is tried again only while it is its transfer's last | [Requests in order](requests-in-order.md) |
| P46, P47, and a MUST of section 9 | A reader may fetch an edition below the highest that it has heard of, shown as outdated | [A mirror that is behind](bugs/mirror_hides_a_newer_edition_that_it_knows_of.md) |
| P68, and a MUST NOT of section 3 | Failures can add two guards in a term, where they could add none. A provider that blocks all other relays raises its chance of becoming a guard from 8% to 13% | [Dead guards](dead-guards.md) |
| P74 | An update may also reveal unfinished editions, and one that the catalogue replaced | Their pieces are reused |
| P75 | TCP retransmits between a reader without UDP and its guard | [Readers without UDP](readers-without-udp.md) |
| P84 | 0.1.0 and 0.2.0 do not work together | [Upgrades](upgrades.md) |

These had only been lost in the rewriting, and are back:

- In the README, the third promise's bounds for busy circuits, and the limits of all five. Without them, the third and the fifth
  claimed more than the known issues allow. Also that collections of one seeder can be linked, and that downloads are not encrypted.
- All that P12 said about empty homes, stale figures, later work and old editions. Its checks had never changed.
- Parts of P54, P55, P68 and P81, and three limits of P5.
- Five rules that had left the protocol with its policies, although promises rest on them. They are now SHOULDs: storing a list before using it,
  and reporting a double signature (P82); asking guards before authorities (P70); asking less after a refusal (P90); and blaming only the sender of wrong data (P31).
  No MUST or SHOULD had been dropped.
- The known issue that a snapshot's rollback serves files which were excluded since.

P8, P18, P28, P47 and P81 lacked limits that the known issues already had.

Since that comparison, a home also [keeps a trace of its past downloads](files-in-doubt.md#files-that-are-moved-or-copied), to recognise their rot.

## The runs on 0.2.0

Each storm over whole machines had five minutes of faults, and seven cores of a busy machine with 32. "Load" is that machine's at the start and
the end. "Delay" is what the siege added to about 280 echoes, in ms, at the median and the 99th percentile. The storm judges only the median.

| commit | seed | load | faults | saved | delay | result, of 50 checks |
|---|---|---|---|---|---|---|
| b6d77d1a | 52001 | 11-42 | 352 | 152 | 30, 41 | broke `exit_status_is_true` and `unconfirmed_home_does_nothing` (1) |
| b6d77d1a | 52002 | 11-41 | 319 | 142 | 31, 46 | broke the same two (1) |
| 78392f98 | 52003 | 7-10 | 304 | 144 | 30, 42 | held |
| 78392f98 | 52004 | 7-9 | 319 | 165 | 31, 25 | held |
| 78392f98 | 52005 | 10-12 | 340 | 159 | 32, 57 | broke `unconfirmed_home_does_nothing` (2) |
| 78392f98 | 52006 | 9-10 | 339 | 161 | 31, 62 | broke `unconfirmed_home_does_nothing` (3) |
| 78392f98 | 52007 | 12-55 | 323 | 139 | 31, 59 | broke `unconfirmed_home_does_nothing` (3) and `full_disk_is_waited_out` (4) |
| 78392f98 | 52008 | 10-45 | 317 | 110 | | broke `links_stay_served` (5), and so ended before five checks were tried |
| 226d6f7d | 52009 | | | | | stopped after a minute, unchecked, to try a later commit |
| 6a7c45b6 | 52010 | 46-27 | 286 | 148 | | held |

1. **A gateway in a restored home exited,** instead of waiting. It sized a cache that belonged to the node, which such a home lacks. Fixed in 398b34bc.
2. **Unresolved: the check and the guide disagree.** A download had been removed after the backup, and the restored home called it paused, which the guide
   promises for after the confirmation. It sent nothing. e2749dd7 let the check allow that report, but failed the check's own test, and 02f31009 undid it.
3. **An unconfirmed gateway began to update its catalogues,** and reported that as failed. It sent nothing. By our reading, it would have shown its
   backup's edition for up to an hour after the confirmation. Fixed in 51942356.
4. **A daemon's `get` failed on a full home disk,** while it noted the download's fingerprints. That code expected an `OSError` from making a folder, and
   got `Refused`. Fixed in fa5bf26e. No storm has run since.
5. **A restored and confirmed home served none of its links,** and asked for them to be shared again. Its disk had filled 24 ms after a `share`, 20 s before the
   restore. Very probably that retired the record beside the home, which is not written again until the next change. It was not reproduced. This is open, and the check is unchanged.

One scene without faults, `get_beside_a_twin` on seed 52900, also held at caf760c1.

**Mayhem** has three forms: plain, with reordering, and with hostile packers. No run failed.

| commit | seeds | runs |
|---|---|---|
| 820e43f4 | from 7000 | 391 with packers, and 88 plain |
| caf760c1 | from 8000 | 320, each seed in one form |
| 78392f98 | from 10000 | 1,660, each seed in one form. Time ran out before the planned 2,000 |

**The scripts of old bugs.** At 820e43f4 all 169 ran, and 164 held. None of the other five is a regression: each holds once the one step below is changed.

| script | the step |
|---|---|
| `repair_asks_for_dead_link`, `whole_disk_is_never_repaired`, `waiting_repair_undoes_accepted_edit` | The repair's plan is confirmed |
| `twin_home_hides_the_seeder` | The copied home is confirmed. `swarm/upload/test_copies.py` has the scene |
| `mirror_drops_catalogue_after_missed_edition` | The reader must get the outdated edition, and exit with 1 instead of 0 |

They ran again, the 13 of `swarm` at 78392f98 and the rest at 6a7c45b6, and 159 held. The five above failed as before, and held in their changed forms.
Five more could not set their scenes, and have not been adapted. `sim_stranger_makes_relay_rebuild_the_list` reads `DirectoryClient._links`, which has gone.
These build the short ASK that 5bd1f145 removed: `sim_old_list_requests_eat_processor`, `sim_one_address_fills_a_directorys_processor`,
`sim_list_requests_take_the_uplink` and `resting_relay_uploads_past_quota`.

## The runs on 0.3.0

Each storm over whole machines had five minutes of faults. All but the first had seven cores to themselves. "Delay" is what the siege added to the
99th percentile of the echoes, which the storm now judges. The two later commits differ only in two rules about excluded files.

| commit | seed | faults | saved | delay, ms | result, of 50 checks |
|---|---|---|---|---|---|
| 98ced18d | 64000 | 272 | 92 | | [broke `work_finishes`](bugs/redrawn_guards_count_as_used.md), and so ended before seven checks were tried. That bug is fixed, but the seed was not run again |
| c6b25415 | 65001 | 298 | 140 | 28 | held |
| c6b25415 | 65002 | 298 | 151 | 32 | held |
| c6b25415 | 65003 | 317 | 151 | 30 | held, with `unconfirmed_home_does_nothing` untried |
| c6b25415 | 65004 | 297 | 169 | 30 | held |
| e6258733 | 65005 | 330 | 140 | 27 | held |
| e6258733 | 65006 | 288 | 128 | 36 | held |
| e6258733 | 65007 | 292 | 155 | 26 | held |

**An independent record.** A model that wrote none of the code ran a load of its own, with three archives, two mirrors, two gateways and readers of
every kind, and judged it by 34 checks. Of its seven runs on 06dae33d, one found [a hang](bugs/update_waits_for_good_behind_the_last_updates_repair.md), and
a separate script showed [a leak](bugs/mirror_that_starts_offline_serves_a_withdrawn_file.md). It excused the alarms of three runs after seeing them: false ones, progress that fell
where it had damaged files, and a daemon that exited on a disk which gave only errors. On e6258733, one run with a new seed and 164 faults held every check.

**Testers kept finding bugs.** Six of them, working for 16 to 60 minutes each, found 49. The last, who tried only the last fixes, found seven in 23 minutes. Most were in
following collections that move, where each fix has bred others.

## The runs on 0.4.0

The storm over whole machines never filled a guard's line, took nothing down from a mirror, and banned no relay. Adding that to its thirteen minutes would have changed
every seed's plan, and a line needs thin relays. So each subject got a small storm of its own, a *village*, with the same machines, faults and checks.

All these runs shared their cores with other work, at loads of 40 to 330 on 32 cores. "Merged" is f0f81d4f with the first fixes after it.

| source | storm | seed | faults | result |
|---|---|---|---|---|
| 12384000 | whole | 7390 | 273 | The siege added **310 ms.** One false alarm, below. The other 48 checks held |
| e7cb5625 | whole | 7397 | 260 | All 50 held. The siege added 42 ms |
| merged | whole | 7399 | 193 | The siege added **1,067 ms.** The others held |
| 12384000 | takedowns | 7391, 7393 | 43, 176 | Held, in one round and in four |
| merged | takedowns, with previews | 7396 | 92 | Two rounds, and nothing was served. **A traceback,** below |
| 12384000 | rush | 7392, twice | 84, 92 | Held. The first had twelve relays, so that few waited and one check was untried, and a fault of its own |
| merged | rush | 7393 | 60 | **Three waits were not explained,** below |
| the first bans | bans | 7394 | 66 | **One founder banned a relay alone** |
| merged | bans | 7394 | 58 | Held |
| the first single node; merged | takeovers | 7396; 7397 | 69; 66 | Held |
| the first calls; merged | lenders | 7398; 7399 | 120; 74 | Held, but each had only one call and one switching off |

Four further starts ended in faults of the new storms themselves, before they had judged anything.

**The siege proves little on a crowded machine.** A relay waited 0.4, 0.1 and 0.7 ms for a processor at each turn in those three runs, and the delay follows that. The promise
excepts relays whose processor does not keep up. So the siege was run once more by itself, on the merged source and seed 7399, as the machine fell quiet. It added **20 ms,** and a relay waited under 0.05 ms.

**What they found.**

- **A directory that lost its file of bans could not withdraw its vote,** which stayed at the others. A later ban by one founder then held. That is [fixed](banning-relays.md).
- **A download that is sent back to the line says so only once.** A last piece in flight then reports `progress`, and no event follows for 54 to 75 s, although `status` is right. This broke P18. It is fixed, but the storm has not been run on that fix.
- **Ctrl-C during a command's first imports prints a traceback.** It was fixed later, by an entry point that imports nothing first.
- At every takeover, the first single node said that 32 downloads were running. No check judges a wait's cause, so that was seen by reading the record, and was not looked for again.
- `exit_status_is_true` did not know that a new home refuses to sign over an edition that it has lost (P47). It now excuses only that, and somebody else has read the change.

**Can the new checks fail?** Each catches its forgery in every run. On seed 7395, `serves_without_asking` broke 2 of 11 readers' attempts and 32 of 56 visits. `holds_everybody_in_line`
broke the check on small downloads, but neither of those on guards. One had asked that all of a reader's guards be idle, where the promise names one. It now catches that record, and passes the honest
ones. The other missed because a silent guard's link closes first. The planted bug now covers that, but has not been run again. The checks on takeovers and lenders have only their forgeries.

**Promises that became weaker.** P24: the strictest limit of a home's commands applies to them all. P53: a mirror takes its publisher's word for a reading, where it used to
fetch every piece, and calls may delete a disk's worth. P63: a gateway's addresses name files. P115: a called mirror is not in the background.

**The scripts of old bugs.** Of 252, 217 held. Most ran at 12384000, and 25 simulated ones at e7cb5625. None showed a new loss, leak or wrong answer, but **eleven remain undecided.**

| scripts | why they did not hold |
|---|---|
| 13 | They need `--add`, `--moved` or an answer. New among them are `exclusion_undone_by_restart`, `mirror_overruns_its_disk` and `gateway_hangs_after_a_correction` |
| 6 | They lacked a tool or an earlier build |
| 3 | Two import a module that has moved, and one reloads an ended tab |
| 2 | They show bugs that were still open at 12384000: mirrors' bids, and many downloads in one folder. They were not run on the fixes |
| 11 | They ran out of time on the crowded machine: `tcp_readers_hiccup…`, `sim_directory_outage…`, `mirror_deletes_last…`, `verify_calls_damage…`, `stallers_starve…`, `verify_ignores_later…`, `mirror_drops_catalogue…`, `large_catalogue_freezes…`, `restored_mirror_offers…`, `slow_disk_share…` and `sim_large_archive…` |

At the lowest priority, each script got a tenth of a core, so most of the first half hour was wasted. They need a quiet machine.

## What 0.4.0 promises less

Somebody who wrote none of the code compared the table with that of fc2e646a, and with the README, the changelog and the known issues.

| promise | what is less | why |
|---|---|---|
| P5 | Nothing in its words, but [four real crowds in ten](measuring-the-downlink.md#ten-more-on-16-cores-each) exceeded the bound on a shared virtual machine | The margin is 5 to 20 ms |
| P22, P68 | A home whose guards have all expired waits while it cannot save new ones. It used to go on with unsaved ones | [Each start drew its own](bugs/parallel_commands_each_draw_guards.md) |
| P24 | The strictest limit of a home's commands applies to them all | [One node](one-node.md) |
| P30, P48, P51 | A reader's seeding ends at a takedown, which even a refused `publish` makes. A mirror serves nothing while it may have missed one | [Takedowns](takedowns.md) |
| P33 | An overloaded network may keep a download waiting for 16 minutes | [Turns](turns-at-the-guards.md) |
| P43 | `--all-new-files` waives less, and a restored home that lacks a collection's last link may ask all the same | [Consent](consent.md) |
| P53, P115 | A mirror takes its publisher's word for a reading. Calls may delete a disk's worth, and are not in the background | [Calls](calls.md) |
| P63 | A gateway's addresses name files | They can be cited |
| P84 | 0.4.0 works with no earlier release | Protocol 4 |
| P127 | A guard can tell the rough size of a download of under 200 kB from its circuits | [Small downloads](turns-at-the-guards.md) |
| P140 | It rests on a hidden seeder keeping 256 connections, where it kept 512. Before that limit, the promise was false at 50 and 100 cells | [The attack](whole-day.md#what-it-gives-an-attacker) |
| P142 | One home can no longer both run a relay and seed hidden | [Volunteering](volunteering.md) |

These had promised more than the known issues or the measurements allow, and now have the limit: P16 (an interruption while `get` loads), P34 (two minutes after a disaster),
P48 (a home that has never signed), P102 (a catalogue cited under 0.2.0) and P133 (a lost ban).

## The last check of 0.4.0

The same reader checked 6f61e42e. Later commits were read where the text says so, but no storm ran on them.

### The tests that had changed since 1af04216

| change | verdict |
|---|---|
| `conftest.py` seeds `os.urandom` in simulated homes | No assertion or limit changed. But CI now sees one draw for good, so a rare failure shows only with `--draws`. With 7490, the 114 tests of takedowns, withdrawals, dark and waiting mirrors and restarted rings passed. The other tests were not tried on another draw |
| `model/restoring.py` allows a question after a restore | **Looser, rightly.** Only a home that lacks the last link may ask, and the answer must then succeed |
| `test_multipath.py` orders three sizes by claim, and not by connections | **Looser, with the design.** The factors are the same. Nothing ordered the numbers of connections, so a later commit added that for the smallest and the largest |
| `test_saved_guards.py` expects no guard, where it expected unsaved ones | Stricter about the leak. The scene is the same |
| `test_joining.py` shares publicly | The same assertions. A home that has seeded hidden is now refused earlier |
| `test_trouble.py` uses a pool; fake disks answer `examine`; `commit_shares`; fixed bytes in `test_player.py`; more probes in `guard_search.py` | Scenes, seeds and limits are kept. `test_every_disk_operation.py` also injects faults into `examine` |
| `peak-lent.json` gives its mirrors their disks in turn | **An easier scene,** so its figures cannot be compared with earlier ones |
| 133f758e, 11347c58 | As strict. The first leaves out a file that is no collection's. The second counts a wait that ended before the faults did as a trial, and changes no verdict of failure |
| e220b74c | Nothing waits between emptying the mirror's tables and filling them |

No budget, CI script or Makefile had changed. Reading the source's changes found no loss, leak or wrong answer. The [three reviews](known-defects.md#the-reasons-that-were-still-missing) and their fixes were
not refuted. B20 remains a choice and no proof, and a takedown under a newer edition is silent in a home that has never signed.

### A planted bug that hit the wrong node

In CI, `test_a_reader_keeps_its_edition_when_only_an_older_one_is_on_offer` hung once with its planted bug. The homes showed two editions with one version, and the reader waited for the
one that nobody served. We first took that for the product's fault. But the bug was planted in the publisher too, where the ring's older pointer erased a takedown that had been signed in the same second.
With that race forced in the simulator, the product signed versions 17 and 18, the plant 17 twice, and a plant that spares publishers 17 and 18. Somebody else made that change, and the scene and its assertions are the same.

### The runs

All ran on 6f61e42e, once each. The five villages ran together on ten cores that they shared with other work, at a load of up to 170. The whole storm had seven shared cores, at a load of up to 300. So their times are no measurements.

| storm | seed | faults | saved | result |
|---|---|---|---|---|
| rush | 7490 | 82 | 46 | All 28 checks held |
| takedowns | 7491 | 103 | 59 | All 36 held |
| bans | 7492 | 80 | 70 | **The storm itself went wrong,** twice. See below. All 26 checks hold on its record |
| takeovers | 7493 | 76 | 32 | All 27 held |
| lenders | 7494 | 64 | 43 | All 31 held, with only one call and one switching off |
| whole | 7495 | 280 | 113 | All 50 held. The siege added 41 ms, and a relay waited 0.1 ms for a processor at each turn |
| simulated | 7490 to 7494 | 175 | 20 | All held. Three seeds had no evidence on guards, and none has any on memory |

In `bans`, one of three watchers of the list ended after 89 s, when a directory's status had no serial. The other two watched to the end. A check then crashed on the status of a command that had no node yet.
It now skips such a status, and the same record was judged again. The seed was not run again.

**Only one whole storm fitted, where five were planned.** Each needs seven cores for thirteen minutes, and there were ten cores for 23.

### The scripts of old bugs

Of 252, only 170 ran to an end. **143 held at once, and three more on a second run.** None showed a new loss, leak or wrong answer. The first ten had three cores, shared with other work.

| scripts | why they did not hold |
|---|---|
| 13 | They need `--add`, `--moved` or an answer, as the changelog says. Twelve could not set their scenes. `scripts_addition_voids_a_persons_edit` reports its defect, since sharing an edit no longer accepts it for `verify` |
| 7 | They lacked exFAT, mergerfs, LibreOffice, the Windows bundle or an earlier build |
| 1 | `parallel_commands_each_draw_guards` waits for each command's own socket, and a home now has one node |
| 3 | **They failed on the crowded cores, and held on less crowded ones.** In `stallers_starve_the_manifest`, twelve readers took over 120 s, and then 5 to 29. In `verify_calls_damage_intact`, a `get` stood for 120 s. In `mirror_drops_catalogue…`, the mirror heard of no edition in 90 s. Load is the likely cause, but was not shown to be |
| 3 | **Still undecided:** `mirror_deletes_last_whole_copy` and `large_catalogue_freezes_daemon` ran out of time, and `mirrors_of_one_catalogue…` was stopped after four minutes |

**82 were not run, or were cut off.** They include all of `directory`, `isolation` and `delays`, and nearly all of `outside`, `relay` and `swarm`. Three of the eleven that were undecided before are among them: `tcp_readers_hiccup…`,
`sim_directory_outage…` and `sim_large_archive…`.

### On e26cf4b3

These followed the last change of source, on a machine with cores to spare.

- A whole storm on seed 7496 had 320 faults, and all 50 checks that it tries held. The siege added 36 ms. The five villages were not repeated.
- The three undecided scripts held, and so did 67 in a run of 70 that had no verdict yet. Of the other three, one needs exFAT. `sim_one_liar_throttles_a_relay` and `sim_three_liars_throttle_a_relay` import a module
  that moved when `link` was split. The storm's `liars_throttle_no_relay` held.
