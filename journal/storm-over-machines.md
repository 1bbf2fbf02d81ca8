# The storm over whole machines

The older storms held at e2e0ed49, although that commit had over a hundred [bugs](bugs/README.md). They used honest
neighbours, right clocks and one disk for everybody. `tests/promises/machines/` was written by somebody who did not
write the code, to check [the list of promises](../docs/promise-list.md) without those limits.
[docs/promises.md](../docs/promises.md#the-storm-over-whole-machines) says what it does.

## The runs

Every run up to the last commit in the table is here, and a seed was run again only after its bug was fixed. The **first** form of the storm had
only crashes, pauses, cuts, power cuts, old and empty homes and full disks, on 16 relays. The **full** form added hostile
nodes, wrong clocks and rival commands, and the **harsher** one [harder scenes](#can-the-checks-fail). The **widest**, which is in the repository now, adds a gateway and lines that slow down. "Minutes" is how long the faults lasted, and "saved" counts downloads. Unless its row says otherwise, each run had four cores of a
machine with 32, and "load" is that machine's load average over the run's last five minutes. Unless its cores are called idle, the machine was busy with
other work, so its times are no measurements.

| commit | seed | form | minutes | load | faults | saved | result |
|---|---|---|---|---|---|---|---|
| e2e0ed49 | 38001 | first | 5 | 17 | 211 | 120 | held |
| e2e0ed49 | 38002 | first | 5 | 17 | 182 | 83 | broke `progress_never_falls`, `full_disk_is_waited_out`, `no_machine_between_both_ends` |
| e2e0ed49 | 38003 | first | 5 | 34 | 213 | 129 | broke `saved_stays`, `progress_never_falls` |
| e2e0ed49 | 38004 | first | 5 | 35 | 206 | 113 | broke `saved_stays` |
| e2e0ed49 | 38005 | full | 3 | 49 | 174 | 96 | broke `a_partial_copy_hides_no_seeder`, `exit_status_is_true`, `two_commands_never_mix`, `floods_cost_only_their_bytes`, `no_relay_between_both_ends`, `no_machine_between_both_ends`, `own_guard_meets_no_seeder`, `no_machine_sees_both_kinds`. Two of these were mistakes in the storm, since corrected: `exit_status_is_true` and `no_relay_between_both_ends`. It did not reach its end |
| e2e0ed49 | 38006 | full | 3 | 49 | 199 | 78 | broke `a_partial_copy_hides_no_seeder`, `exit_status_is_true`, `two_commands_never_mix`, `own_guard_meets_no_seeder`, `no_machine_sees_both_kinds`, `moved_secret_never_arrives`. `exit_status_is_true` was the same mistake in the storm. It did not reach its end |
| e2e0ed49 | 38009 | full | 3 | 88 | 177 | 76 | broke `a_partial_copy_hides_no_seeder`, `saved_stays`, `old_home_catches_up`, `two_commands_never_mix`, `floods_cost_only_their_bytes`, `strangers_delay_nobody`, `own_guard_meets_no_seeder`, `no_machine_sees_both_kinds`. It did not reach its end |
| e2e0ed49 | 39010 | full | 1 | 50 | 80 | 45 | broke `a_partial_copy_hides_no_seeder`, `floods_cost_only_their_bytes`, `no_machine_between_both_ends`, `own_guard_meets_no_seeder`, `no_machine_sees_both_kinds`, `moved_secret_never_arrives`. It did not reach its end, and one forgery was faulty |
| b49e894d | 38007 | first | 5 | 74 | 213 | 97 | held |
| b49e894d | 38008 | full | 5 | 73 | 268 | 114 | broke `floods_cost_only_their_bytes`, `strangers_delay_nobody`, `no_machine_between_both_ends`, `own_guard_meets_no_seeder`, `no_machine_sees_both_kinds`, `moved_secret_never_arrives`. The fixes for addresses, exclusions and quiet circuits had not landed. `floods_cost_only_their_bytes` was a mistake in the check |
| 3840b013 | 38010 | first | 5 | 74 | 222 | 125 | held |
| 7e0dfabd | 38011 | first | 5 | 85 | 218 | 126 | held |
| 459220fd | 39001 | full | 5 | 80 | 309 | 120 | broke `no_relay_between_both_ends`. This was a mistake in the check, described below |
| 1428debc | 38012 | first | 5 | 82 | 185 | 100 | held |
| e45b43f3 | 38013 | first | 5 | 73 | 204 | 87 | held |
| bb680550 | 38014 | first | 5 | 72 | 202 | 99 | held |
| bf4d25e5 | 39002 | full | 5 | 72 | 267 | 103 | held |
| cce17a73 | 38015 | first | 5 | 67 | 172 | 75 | held |
| b6939549 | 39003 | full | 5 | 87 | 247 | 91 | held |
| b6939549 | 38016 | first | 5 | 84 | 196 | 78 | broke `work_finishes`. This is the first new bug below. It did not reach its end |
| 2365f3f2 | 38017 | first | 5 | 73 | 201 | 115 | broke `full_disk_is_waited_out`. This is the second new bug below |
| f5c72a4e | 39004 | full | 5 | 36 | 230 | 92 | broke `old_home_catches_up`. See below |
| 9f50b93c | 38018 | first | 5 | 25 | 192 | 120 | held |
| e5df7186 | 38019 | first | 5 | 35 | 160 | 76 | held |
| 1d790938 | 38016 | first | 5 | 48 | | | `work_finishes` held. It broke `old_home_catches_up` and `requests_survive`, over [a revived download](bugs/old_home_revives_a_replaced_download.md) |
| 1d790938 | 39005 | full | 5 | | | | broke `bad_seeders_stop_nobody` ([the bug](bugs/seeder_whose_clock_was_ahead_is_found_late.md)), and was stopped before the other checks |
| be7f61bf | 40001 | full | 5 | 30 | 275 | 87 | held. Checked again without the excuse for old homes, its record breaks `withdrawn_is_not_served` ([the bug](bugs/restored_home_serves_excluded_file_of_a_share.md)) |
| be7f61bf | 40002 | full | 5 | 30 | 275 | 107 | held |
| be7f61bf | 40003 | full | 5 | 38 | 259 | 93 | broke `no_relay_between_both_ends`. This was a mistake in the check, described below |
| be7f61bf | 40004 | harsher | 5 | 40 | 264 | 127 | broke `no_relay_between_both_ends`, by the same mistake |
| be7f61bf | 40005 | harsher | 5 | 57 | 270 | 127 | broke `strangers_delay_nobody`, by adding 75 ms. See [the siege](#the-delay-in-the-siege) |
| be7f61bf | 40006 | harsher | 5 | 55 | 295 | 136 | broke `waits_are_explained` ([a new bug](bugs/a_trickle_silences_a_download.md)) |
| be7f61bf | 40007 | harsher | 5 | 31 | 306 | 146 | broke `full_disk_is_waited_out` ([a new bug](bugs/a_full_disk_refuses_a_first_start.md)), and `strangers_delay_nobody` by adding 98 ms |
| be7f61bf | 41001 | first | 5 | 30 | 184 | 112 | held |
| be7f61bf | 41002 | first | 5 | 40 | 175 | 75 | held |
| 10e3a503 | 39005 | harsher | 5 | 51 | 285 | 151 | `bad_seeders_stop_nobody` held. It broke `strangers_delay_nobody`, by adding 52 ms |
| 10e3a503 | 39004 | harsher | 5 | 50 | 213 | 105 | `old_home_catches_up` held. It broke `waits_are_explained` as 40006 did, and `strangers_delay_nobody` by adding 91 ms |
| 88b53023 | 38016 | first | 5 | 68 | 169 | 73 | held |
| 88b53023 | 40008 | harsher | 5 | 63 | 288 | 129 | broke `strangers_delay_nobody`, by adding 68 ms |
| ac50a8be | 40009 | harsher | 5 | 60 | 245 | 118 | broke `strangers_delay_nobody`, by adding 57 ms |
| ae27e634 | 40010 | harsher | 5 | 64 | 269 | 121 | broke `strangers_delay_nobody`, by adding 81 ms |
| 22423b40 | 40011 | harsher | 5 | 45 | 239 | 105 | broke `strangers_delay_nobody`, by adding 80 ms |
| e99c03ef | 40006 | harsher | 5 | 33 | 252 | 124 | broke `strangers_delay_nobody`, by adding 79 ms |
| e99c03ef | 40007 | harsher | 5 | 33 | 264 | 123 | broke `strangers_delay_nobody`, by adding 75 ms |
| 93a26caf | 40012 | harsher, on twelve cores | 5 | 10 | 305 | 168 | held, adding 35 ms |
| 373fba53 | 40013 | harsher, on ten cores | | | | | held. Its other figures were not kept |
| 373fba53 | 40014 | harsher, on ten cores | | | | | held. Its other figures were not kept |
| 373fba53 | 40015 | harsher, on ten cores | | | | | held. Its other figures were not kept |
| 373fba53 | 40016 | harsher, on ten cores | 5 | 21 | 296 | 143 | held, adding 32 ms (53 ms at the 99th percentile). It shared its cores with 41003 for eight minutes |
| 373fba53 | 41003 | first, on ten cores | 5 | 23 | 205 | 103 | held. `no_machine_between_both_ends` was not tried |
| fa1122ad | 40017 | harsher, on ten cores | 5 | 21 | 274 | 140 | held, adding 28 ms (47 ms at the 99th percentile) |
| fa1122ad | 40018 | harsher, on ten cores | 5 | 25 | 305 | 151 | held, adding 36 ms (64 ms at the 99th percentile) |
| fa1122ad | 40019 | harsher, on ten cores | 5 | 27 | 292 | 154 | held, adding 30 ms (45 ms at the 99th percentile) |
| 22946571 | 40020 | harsher, on ten cores | 5 | 28 | 296 | 181 | held, adding 33 ms (45 ms at the 99th percentile) |
| c5633a64 | 40021 | harsher, on ten cores | 5 | 41 | 309 | 166 | held, adding 36 ms (72 ms at the 99th percentile) |
| 16b3b791 | 40022 | harsher, on ten cores | 5 | 33 | 314 | 153 | held, adding 33 ms (56 ms at the 99th percentile) |
| 74fa73ee | 40023 | harsher, on ten cores | 5 | 53 | 302 | 164 | held, adding 38 ms (100 ms at the 99th percentile) |
| d351b81e | 40024 | harsher, on ten cores | 5 | 79 | 257 | 130 | held, adding 40 ms (63 ms at the 99th percentile) |
| 89b0d1f8 | 40025 | harsher | 5 | | 311 | | held |
| 89b0d1f8 | 40026 | harsher, sharing ten cores | 5 | 66 | 244 | 125 | held, adding 42 ms (208 ms at the 99th percentile) |
| 89b0d1f8 | 40027 | harsher, sharing ten cores | 5 | 65 | 245 | 103 | held, adding 41 ms (201 ms at the 99th percentile) |
| 89b0d1f8 | 40028 | harsher, sharing ten cores | 5 | 76 | 258 | 128 | broke `strangers_delay_nobody`, by adding 57 ms, and `requests_survive`, by [a mistake in that check](bugs/storm_check_confuses_two_transfers_in_one_folder.md) |
| 89b0d1f8 | 40029 | harsher, sharing ten cores | 5 | 76 | 261 | 108 | held, adding 50 ms (365 ms at the 99th percentile) |
| 89b0d1f8 | 40030 | harsher, sharing ten cores | 5 | 87 | 247 | 98 | broke `strangers_delay_nobody`, by adding 63 ms |
| 89b0d1f8 | 40031 | harsher, sharing ten cores | 5 | 86 | 267 | 121 | broke `strangers_delay_nobody`, by adding 61 ms |
| 89b0d1f8 | 40032 | harsher, sharing ten cores | 5 | 66 | 260 | 114 | held, adding 46 ms (84 ms at the 99th percentile) |
| 89b0d1f8 | 41005 | first, sharing ten cores | 5 | 88 | 216 | 79 | held. `no_machine_between_both_ends` was not tried |
| 896ad620 | 40033 | harsher, on ten cores | 5 | 45 | 280 | 155 | held, adding 27 ms (38 ms at the 99th percentile). `no_machine_between_both_ends` was not tried |
| c1f479bf | 40034 | harsher, on ten cores | 5 | 50 | 357 | 190 | held, adding 23 ms (51 ms at the 99th percentile) |
| b4449f90 | 40035 | harsher, on ten cores | 5 | not noted | 346 | 173 | broke `catalogue_never_goes_back` and `catalogue_is_newest`, by [a mistake in both checks](#mistakes-in-the-checks). The siege added 36 ms (47 ms at the 99th percentile) |
| b4449f90 | 40036 | harsher, on ten cores | 5 | 40-57 | 306 | 140 | broke `own_guard_meets_no_seeder`, by [a mistake in that check](#mistakes-in-the-checks). The siege added 30 ms (45 ms at the 99th percentile) |
| b4449f90 | 41006 | first, on ten cores | 5 | 40-57 | 210 | 108 | broke `catalogue_is_newest` ([an open bug](bugs/mirror_hides_a_newer_edition_that_it_knows_of.md)) |
| 1bdab2c8 | 40037 | harsher, on ten cores | 5 | 40-57 | 289 | 145 | held, adding 40 ms (83 ms at the 99th percentile) |
| dfe4a28d | 40038 | harsher, on ten cores | 5 | 40-57 | 308 | 157 | held, adding 35 ms (58 ms at the 99th percentile) |
| 34ad421d | 40039 | harsher, on ten cores | 5 | 40-57 | 315 | 149 | held, adding 37 ms (52 ms at the 99th percentile) |
| df812314 | 40040 | harsher, on ten cores | 5 | 40-57 | 297 | 154 | held, adding 34 ms (51 ms at the 99th percentile) |
| 07b611d0 | 40035 | harsher, on ten cores | 5 | 57 | 368 | 190 | held, adding 34 ms (63 ms at the 99th percentile). No edition's date fell this time, so it did not try the corrected checks on that case |
| 69c2a086 | 40041 | harsher, on ten cores | 5 | 73 | 277 | 141 | held, adding 39 ms (80 ms at the 99th percentile) |
| 8813b71b | 41007 | first, beside other tests | 5 | 84 | 229 | 131 | held |
| 8813b71b | 40042 | harsher, beside other tests | 5 | 45 | 322 | 163 | held, adding 31 ms (49 ms at the 99th percentile) |
| a2a115a7 | 40043 | harsher, on ten cores | 5 | 41 | 284 | 144 | held, adding 30 ms (44 ms at the 99th percentile) |
| a2a115a7 | 40044 | harsher, on ten cores | 5 | 35 | 286 | 138 | held, adding 29 ms (45 ms at the 99th percentile) |
| c980967f | 40045 | harsher, beside other tests | 5 | 39 | 313 | 124 | held, adding 36 ms (49 ms at the 99th percentile) |
| e01341e4 | 41008 | first, on ten cores | 5 | 29 at the start | 217 | 107 | held |
| b79343f2, with early forms of e9255262 and 7905f183 | 50001 | harsher, on three cores, beside other tests | 5 | 89 at the start | 195 | 74 | broke `work_finishes` ([a new bug](#one-queue-for-turns)), and `strangers_delay_nobody` by adding 514 ms. Relays waited 2.6 ms for a processor |
| e1e39188 | 50002 | harsher, on six cores, beside other tests | 5 | 59 | 206 | 93 | broke `strangers_delay_nobody`, by adding 729 ms. Relays waited 1.5 ms for a processor |
| e4c3d54d, with 74081549 | 50003 | harsher, on six cores | 5 | 42 | 236 | 117 | broke `strangers_delay_nobody`, by adding 60 ms. Relays waited 0.3 ms for a processor |
| 001e7175 | 50004 | harsher, beside other tests | 5 | 34-57 | 285 | 135 | broke `strangers_delay_nobody`, by adding 58 ms, and `own_guard_meets_no_seeder` ([the cause](one-queue-of-peers.md#guards-tried-and-undone)) |
| d29213eb | 50005 | harsher, beside other tests | 5 | | 243 | 105 | broke `strangers_delay_nobody`, by adding 454 ms, and `own_guard_meets_no_seeder`: an emptied home met a public seeder at its former guard ([a known issue](../docs/known-issues.md)) |
| 70ea21fb | 50006 | harsher, beside other tests | 5 | 67 | 226 | 47 | broke `work_finishes`, since TCP's packets exceeded 1,280 bytes. 39ee8edb fixed that. It did not reach its end |
| 31185487 | 51001 | harsher, on ten idle cores | 5 | | 340 | 177 | held, adding 33 ms (61 ms at the 99th percentile) |
| 31185487 | 51002 | harsher, on ten idle cores | 5 | | 323 | 195 | held, adding 33 ms (59 ms at the 99th percentile) |
| 31185487 | 51003 | harsher, on ten idle cores | 5 | | 319 | 179 | broke `unconfirmed_home_does_nothing`, by [two mistakes in the storm](#mistakes-in-the-checks). The siege added 30 ms (45 ms at the 99th percentile) |
| 31ee1991 | 51004 | widest, on ten idle cores | 2 | | 163 | 117 | held, adding 32 ms (45 ms at the 99th percentile) |
| 31ee1991 | 51005 | widest, on ten idle cores | 2 | | 168 | 106 | held, adding 30 ms (45 ms at the 99th percentile). `content_is_right` was not tried |
| 31ee1991 | 51006 | widest, on ten idle cores | 2 | | 144 | 92 | held, adding 19 ms (38 ms at the 99th percentile) |

The runs from seed 52001 on are in [another entry](checking-promises.md#the-runs-on-020).

At e2e0ed49 the first form showed three known bugs: `killed_update_hides_saved_copy`, `full_disk_makes_progress_fall`
and `relay_changes_side_during_download`. It also showed a new one, in which `get` beside a daemon exited when the
home's disk was full.

The later runs found two bugs in the fixes:

- **Seed 38016.** While most relays were down, a `get --seed` adopted a list with one relay. It had no download guard, and
  its own download had claimed the only seed relay, so it concluded that it should contact nobody, and never fetched
  another list. 1d790938 [fixed that](bugs/a_download_rests_on_a_shrunken_list.md).
- **Seed 38017.** `get` beside a daemon had learnt to wait for a full home disk, but still exited if the destination's
  disk was full when the daemon checked it. e5df7186 [fixed that](bugs/full_destination_refuses_a_download.md).

Seed 39004 showed [an old home reviving a replaced download](bugs/old_home_revives_a_replaced_download.md). The check was
left as it was, and the daemon was fixed.

## One queue for turns

In 50001 a download beside two slow seeders took 244 s, where 240 s are allowed. Its first connection to the honest seeder was slow, on
the overloaded machine, and was dropped. A peer that had delivered anything then got only routine turns, so the download stayed at 5 kB/s
for two minutes. In the simulator, beside eight slow keys, a seeder whose line was cut for 5 s was used again after 119 to 123 s, against
62 to 69 s at 3331745e. 74081549 fixed that. The cost budget's full network gave the same figures before and after.

The simulator also showed that an honest peer that lacked one piece waited 381 s or more beside those keys, against 3 to 21 s at 3331745e.
9ee3efe2 fixed that.

`unconfirmed_home_does_nothing` held on all ten restored homes that it saw in seeds 50001 to 50003. It caught two planted bugs on real
processes: a `share` that ignores the hold, and one that says that it waits but starts its node. It skips a home without a database, which
[is not held](restored-homes.md#what-cannot-be-noticed).

The delays in these three sieges match [the earlier ones](#the-delay-in-the-siege) with similar waits for a processor. None had ten cores,
so they neither show nor rule out that the delay has grown.

## Other checks, from 373fba53 to 16b3b791

The tester who ran seeds 40016 to 40022 and 41003 wrote none of the code. They also judged each record with 34 checks of their own, 22 of which
were shown to catch a forgery, and tried other promises directly on real processes. Those scripts are not in the repository.

| run | commit | result |
|---|---|---|
| the 104 scenes of known bugs that use real processes | fa1122ad | all held |
| `everyday`, seed 40116 | bf5d55bd | **broke** `work_gets_done`: a stale mirror never said `mirrored` once nobody seeded the newest edition. 4a7494ef had caused that, and 2b3fb03c fixed it |
| `everyday`, seed 40116 | c5633a64 | held |
| `updating`, seed 40117 | c5633a64 | held |
| `siege_on_sockets` | 16b3b791 | held, with 159 MiB |
| direct checks of the commands, three runs | 373fba53 | **broke** P16, and P23, because the earlier release ran in an upgraded home (fixed in 71a85ced). Seven more failures were mistakes in the checks, or checks that were too strict: P24, P36, `catalogue`, P53 twice, P67 and `ping` |
| the same again | c5633a64 | 132 checks held. The check of upgrades **timed out**, because it had forged a later home wrongly, twice. With the right stamp it held at 16b3b791 |
| direct checks of IPv6, the wire and the directories | 373fba53 | held. IPv6 also held without the C module, at bf5d55bd |
| direct checks of a relay's quota, two runs | 373fba53 | both **broke** P77 ([the bug](bugs/small_quota_is_exceeded.md)) |

They found these bugs, which the storm's own checks had passed: P16 (exit statuses after Ctrl-C), P18 (a
[newcomer](bugs/newcomer_is_told_udp_is_blocked.md) and a [seeder](bugs/seeder_blames_udp_for_a_silent_guard.md) who were told that UDP is blocked, and a
paused directory that blamed its clock), P24 ([the month's count](bugs/monthly_limit_forgets_ten_seconds.md)), P67 ([a restored
home's permissions](bugs/restored_home_stays_readable.md)) and P94 ([fixed circuits](bugs/fixed_circuits_are_exceeded.md)). Three observations remain:

- **P69 does not hold as it is worded.** In every storm, a hidden seeder's last hop was often its own guard or middle. The downloader chooses
  that hop. At e2e0ed49 the protocol's "Paths" said that a user must not *choose* two related hops, and that a seeder must not
  behave differently when the last hop is one of its own. The threat model gave the reason: a downloader could otherwise find a
  seeder's guard by naming each relay in turn. So the system does what those documents promised, and the list's summary of them claims more.
  Keeping it to the letter would break the protocol and expose guards. Among the hops that a user chose, no relay was repeated.
- **One update in 41003 received about 22 MB of cells for the 11 MB that it lacked.** It reused its unchanged files, and its progress never fell.
  Its circuits had round trips of 1.3 to 2.1 s and lost up to a third of their cells, two of its guards failed, and its seeder was short
  of processor time. A download moves requests from a slow circuit to another, and chunks that were already on their way then
  arrive twice. That probably explains it, but the record cannot show it. Nine downloads of 11 MB in the simulator, on links of 200 to
  300 ms and with restarting relays or a stuttering seeder in six of them, received only 12.8 to 13.9 MB.
  A later tester reproduced it on real processes by pausing the seeder: 15 to 19 MB for 11 MB. After 8 s, every idle circuit asks for the
  same missing chunks. In 16 such updates nothing that was already held was requested, so it wastes traffic but breaks no promise.
- **The 99th percentile of the siege's delay was above 50 ms on four of seven seeds.** The storm judges only the median. Its ten echoes a second
  rank as busy and not as quiet, there are at most about 270 samples, and the machine was loaded, so this neither shows nor rules out a breach of P5.

These runs did not check P5's large crowds, P15's 10 GB, P33, P72 to P75, P78's change of address, P81, P85, P88 on Windows or
macOS, P90 or P91.

## Other checks at 89b0d1f8

Another tester who wrote none of the code ran seeds 40026 to 40032 and 41005, and these checks. The whole machine stood still
for about 105 s during 40030, 40031 and the first of them.

| run | result |
|---|---|
| a network without `--testing`, for an hour: 3 directories, 16 relays and 12 users, through 169 faults and changes of address | all 266 saved downloads were right |
| the yardstick's crowd of 2,000, seed 43002, on shared cores | **added 70 ms** at the 99th percentile, once a quarter of the crowd was impaired |
| `lab.benchmarks.pauses`, seed 43003, alone on ten cores | held, adding at most 34 ms |
| direct checks of the commands | P20's cadence **failed** at a low priority on full cores, and held at the normal one. They **broke** P18 twice ([IPv6](bugs/ipv6_reader_is_told_to_try_another_network.md), and a relay that blamed its address) |
| by a third tester: a network, homes and half-finished downloads from e2e0ed49, upgraded one node at a time | held, and the mixed network carried downloads both ways |
| by the same tester: `make demo` and `make test` in a fresh clone, without root | passed |

Three downloads stood still for 32 to 37 s just after the faults had ended, two of them in 40030. That was not traced, so these
runs do not establish P34. They did not check P5's crowd of 50, P15's 10 GB, P33, P70, P72 to P75, P80, P81, P85, P88, P91 or P92.

## The delay in the siege

The runs at be7f61bf shared eight cores, two at a time. In both that broke `strangers_delay_nobody`, the other storm had
taken those cores to over 90%. In 40007 the added delay was 25 ms until that moment. The five other runs there added 35
to 44 ms.

Later runs had four cores each, and flood the quiet circuit's own guard, which the earlier ones often missed. All of those
in the table broke the bound of 50 ms. **The check has not been loosened.** These runs of `--only besiege`
tried to tell. The storm sends ten echoes a second, which a relay ranks as busy, so some were changed to send one. "Wait" is
how long a relay waited for a processor at each turn.

| commit | seed | echoes a second | load | wait, ms | added to the median, ms |
|---|---|---|---|---|---|
| 88b53023 | 39004 | 1 | 70 | 1.4 | 462 |
| 88b53023 | 39004 | 10 | 72 | 1.3 | 869 |
| 88b53023 | 39005 | 1 | 69 | 0.8 | 141 |
| 88b53023 | 39005 | 10 | 62 | 0.35 | 64 |
| 22423b40 | 39004 | 1 | 58 | 0.26 | 34 |
| 22423b40 | 39004 | 10 | 60 | 0.36 | 65 |
| 22423b40 | 39005 | 1 | 54 | 0.28 | 55 |
| be7f61bf | 39004 | 10 | 46 | 0.27 | 40 |

The first three shared their cores with the storm of seed 38016, by mistake. The delay rises with the wait. In the simulator,
where processor time is free, a like scene without the empty datagrams added 3 to 5 ms at one echo a second, and 3 to 17 ms at
ten, on three seeds. That points to processor time and not to the relays' queues.

The same scene then ran with little else on the machine, on seed 39004, four runs at once:

| commit | cores | wait, ms | added to the median, ms |
|---|---|---|---|
| be7f61bf | 4 | 0.26 | 44 |
| 93a26caf | 4 | 0.22 | 35 |
| be7f61bf | 10 | 0.02 | 17 |
| 93a26caf | 10 | 0.02 | 24 |

A whole storm on twelve cores added 35 ms. The misses therefore very probably came from too few cores for all the nodes, on a
busy machine, and these runs show no clear change since be7f61bf. That rests on one run of each kind. Give a storm ten cores
or more if this check is to mean anything.

Seeds 40028, 40030 and 40031 then missed the bound again, while two storms and other tests shared ten cores. Their relays waited
0.29 to 0.30 ms for a processor at each turn. The same sieges without the faults, one at a time, waited 0.08 to 0.13 ms, and added 26
to 30 ms. Those are controls and not reruns, so they do not rule out that a network adds more after it has been through faults.

## Is the delay the product's or the machine's?

Seeds 50001 to 50005 all missed the bound of 50 ms. They shared a machine whose 32 cores did the work of about 14, so they cannot tell
whether the dialler, the line estimator or the cell plane has added delay. That machine is never idle for long enough to find out.
A storm cannot be spread over machines and needs ten cores, so the smallest test is one borrowed machine that runs nothing else.

**It was the machine's.** On such a machine, with 32 cores and three storms at once, seeds 51001 to 51006 added 19 to 33 ms to the median.
Seeds 40016 to 40045 had added 23 to 40 ms on ten cores. A relay waited 0.02 ms for a processor at each turn, against 0.3 to 2.6 ms in the misses,
and the emulator was late for under 0.01% of its packets. A storm used about five cores during its faults. The commits that missed were not run
there, so this clears 31185487, and not each of them.

The 99th percentile, which the storm does not judge, rose by 38 to 61 ms, and by more than 50 ms on two of the six. As before, ten echoes a second
rank as busy, and there are only about 260 of them, so this neither shows nor rules out a breach of P5.

No storm has run on the later changes, ce2d2b88 to 35ba478b, which brought protocol 3 and changed how a daemon tracks its transfers. Seven seeds
were planned, but no machine could be borrowed any more. Of 2,000 planned seeds of `swarm/test_mayhem.py`, only about 60 tests from seeds 6,000 to 6,049
ran, at 31185487. None failed.

## The scripts of old bugs at 31185487

Of 169 scripts, 163 ran on a busy machine, and 158 held. None of the other five is a regression.

| script | why it fails | what checks that now |
|---|---|---|
| `mirror_drops_catalogue_after_missed_edition` | The reader gets the catalogue, but `subscribe` now exits with 1 for an outdated edition | `client/test_other_editions.py`, in the simulator |
| `repair_asks_for_dead_link`, `whole_disk_is_never_repaired`, `waiting_repair_undoes_accepted_edit` | A repair of a person's own files now waits until its plan is confirmed | `defects/test_repairs.py` has each scene |
| `sim_old_list_requests_eat_processor` | It allows a ratio of 5 between two processor times, and measured 5.2. 3331745e measured 6.0 on the same machine | `directory/test_cache.py` counts the documents that are built |

`sim_windows_wildcard_publishes_excluded_file` first lacked the Windows bundle, and held once it had one. Time ran out before
`sim_large_archive_vanishes_after_four_hours`, `sim_staller_earns_hours_on_the_manifest`, `sim_two_liars_keep_a_download_for_ever`,
`sim_two_slow_seeders_keep_a_download`, `sim_wrong_time_zone_hides_collections` and `twin_home_hides_the_seeder`.

## Long runs in the simulator

At 10e3a503, all 1,000 seeds of `tests/swarm/test_late_honest_seeder.py` passed, and 199 of 200 of
`tests/directory/test_days_of_faults.py`. Seed 97 showed a bug, which 913f0938 and b5566c6d fixed. At 63897cdc, all
1,000 and all 200 passed. Seeds 0 to 1,999 of `tests/swarm/test_mayhem.py` passed at 89b0d1f8, in both of its forms. Seeds 2,000 to 5,999
passed in batches of 500, at commits from b4449f90 to 8fbbfe73. The next batch was stopped at 85%, without a failure, and the rest of
the 10,000 were not run.

## Can the checks fail?

Every check forges a violation in the record of every run, and must catch it. That shows that the check reads the
record, but not that the storm reaches the bug. The runs against e2e0ed49 show that for these newer checks:
`two_commands_never_mix`, `moved_secret_never_arrives`, `a_partial_copy_hides_no_seeder`, `own_guard_meets_no_seeder`,
`no_machine_sees_both_kinds`, `floods_cost_only_their_bytes` and `strangers_delay_nobody`. The last of those missed its
bound by only 2 ms, on a busy machine. `bad_seeders_stop_nobody`, `wrong_clocks_work_or_are_reported` and
`liars_throttle_no_relay` held at e2e0ed49 in the full form, so the harsher form has the simulator's scenes for those bugs.
Two runs with `--only`, and so without the faults, show that they now fail when they should:

| build | seed | load | scenes | result |
|---|---|---|---|---|
| e2e0ed49 | 42001 | 28 | two slow seeders; two liars who take turns; twelve new collections under each of two wrong clocks; `trade`; `besiege`, with three more liars in chorus | Neither download beside bad seeders had finished after 355 s. Three downloads under a wrong clock waited until it was corrected. The liars cut the rate of 9 of 18 relays. It also broke `work_finishes`, `waits_are_explained`, `floods_cost_only_their_bytes` and `no_machine_sees_both_kinds` |
| be7f61bf, with `enters_on_the_wrong_side` planted in the traders | 42002 | 31 | `trade`, in which two daemons download from each other at one rate | `no_machine_has_both_roles` broke on 4 of 7 relays. `no_relay_between_both_ends` could judge nothing, and `no_machine_sees_both_kinds` held |

Every check was tried, and caught its forgery, in the harsher runs. At be7f61bf, 31 of the 32 mutations that the list of
promises named were caught. The one for P34 was not caught by that promise's test, and the list now names one that is.

## Mistakes in the checks

- **A download's requests looked like seeding.** For somebody who both downloads and seeds, the direction of the data shows
  which role a relay has. But a download with 36 circuits to lying seeders sent one guard 340 packets in two seconds and
  received 108, while its status showed that it had served nothing. Such a user's flow now counts only if it is steady, both
  ends are up, and most of that user's packets go the same way. The rule for everybody else is unchanged.
  That was not enough: in 40003 and 40004, stalled downloads that had served nothing sent a guard 280 requests a second. A
  flow is now also discounted if the user's statuses name that relay only in the other role. `no_machine_has_both_roles`
  judges those names at any rate of traffic. Both records pass the corrected check. It is weaker in one respect: it misses
  such a user's traffic in the wrong role if the statuses leave that out.
- **`requests_survive` seemed to confuse two downloads at one path,** one of which an old home had revived. For a while it
  ignored such a download. The revival was a bug and is fixed, so the check is as strict as before again, and the nine records
  from 10e3a503 to e99c03ef pass it.
- **A line that is cut carries nothing,** although the relay counts what it sends. Floods on such a line are not weighed.
- **A list's date may go back** after most directories' clocks were ahead and are corrected, now that a counter orders the
  lists. `lists_never_go_back` allows that only if the counter rose and two directories have had a wrong clock at once.
  It missed a counter that fell across a restart, and skipped homes with several processes. It now covers both.
- **Retries to a dead relay looked like a transfer** to `own_guard_meets_no_seeder`, in 40036. [The check now leaves them out](bugs/storm_check_counts_retries_to_a_dead_relay.md).
- **An edition's date may go back at a `rekey`.** In 40035 the publisher signed while its clock was a year ahead, lost its home, rekeyed
  and published again. Readers moved to the new key's edition, as P47 requires, but both checks of catalogues ordered editions by their dates alone.
  They would have passed a reader who stayed with the replaced key. They now order editions by the `rekey` that came before their publication,
  and still require a rising date unless the publisher's clock has been wrong. The record passes them. In the same scene on real processes, a reader with a
  planted bug that compares only dates breaks `catalogue_is_newest`, and the earlier checks did not blame that reader.
  [The page had made the same mistake](bugs/edition_falls_after_a_rekey.md).
- **An unconfirmed home was blamed for two things that it may do or did not do,** in 51003. It reported a download as paused, which its backup
  said it was. The check now allows that report only for a transfer that the storm had paused, and not resumed, before the backup. An independent
  reader found that the first correction had ignored resumes. The machine also counted one connection. The storm's own browser had been started there 15 ms before
  the crash, so it was very probably that, but the record cannot prove it, and still fails the check. The count now waits for the browser to end, and must still be zero.

## Tests that had become looser

| test | what was done |
|---|---|
| `swarm/download/test_downloads.py`, rot during a wait | It runs with the earlier disk constant and with the later one. |
| `attackers/test_side_channels.py` | `loss_rates` must again miss on its first seed, and may still hit only once in the next four. `rations` and `slow_handshakes` also attack a seeder with lanes. |
| `rendezvous/client/test_backoff.py` | The earlier form cannot pass, because e272df03 deleted the rule that it tested: an undelivered invitation now counts as a failure after 10 s. The test is therefore not as strict about blame. It now watches for 9 s and not 1 s, and it bounds the harm, since the seeder must be kept for 150 s and be reached within 15 s of the end of the trouble. |
| `rendezvous/client/test_finding.py` | It is unchanged. Its extra second covers one round trip, measured at 0.66 s, which the defence against replayed requests needs. The same commit added an assertion, so it is as strict as that design allows. |

The everyday storm's `editions_never_go_back` could not fail: a reader who believed any edition passed it, apparently
because the ring still held the newer one. `promises/test_everyday.py` now has a scene in which every relay has
forgotten it, and a planted bug that the check catches there.
