# A model-based test of the daemon

## The problem

Two reviews in a row found defects that lost or published a person's files. Nearly all of them needed three to six
ordinary steps in an unusual order: share, exclude, restart, publish. Tests that are written by hand cover the
orders that their author thought of, and the author of the code thinks of the same ones. The storms in `tests/promises`
choose their faults at random, but they run real processes, and manage only a few requests a second.

## The design

`tests/model` is a Hypothesis state machine. It drives one daemon through its API on the simulator's network, with real
folders. The model was written from the guides and `docs/api.md`, before its author had read the code that it checks. It
knows only what the daemon's owner knows: which files they made, and which requests were confirmed.

| scene | steps |
|---|---|
| `sharing` | share, publish, exclude, lift an exclusion, invalid requests and bags, add, edit, delete, rot, verify, a damaged database |
| `reading` | get, select, update, abandon an update, work in the download, verify, hostile editions, a seeder that leaves |
| `mirroring` | mirror two catalogues into one folder, shrink the disk, subscribe, work in the mirror, publishers that lose files or leave |
| `everything` | all of these in one daemon |
| `competing` | a second process that gets and updates in the daemon's destination and is killed, a home that is restored from an earlier step, rotten proofs. It checks that the folder is one edition that was asked for, and that progress never falls |
| `confirming` | share, publish, exclude, confirm, decline or waive, rename, copy, redirect a symbolic link, mirror a partner's copy, restore the home. It checks that every path and content served was confirmed or needed no confirmation, and that withdrawn content is not served |
| `restoring` | exclude with or without free inodes, share from a script, back up, and restore afresh, over the home, as a database, from a snapshot or on a new disk. It checks that no excluded file is served, and that a restore beside the record stops no other link |
| `sampling` | save parts of two collections in one folder, and update, replace or discard them |
| `checking` | people and scripts change, share and publish one folder, over more than 32 editions. It checks what `verify` finds |
| `curating` | move collections, exchange their places, change a licence, and give flags to one with `keep` |
| `visiting` | a gateway's operator follows, cites, mirrors, excludes, publishes and moves the home. It checks what visitors get |
| `withdrawing` | take a file or a collection down by every route, revise, add and bring back; a nightly script and a new computer; a mirror and a gateway that sleep, lose their line or are killed; a follower who seeds. [It checks](#takedowns) that a takedown reaches every copy, and takes nothing else down |
| `returning` | do the same, and also drop and rename a folder, end an edition whose file comes back, exclude while an edition is pending, give a mistaken pattern, delete a picture, hand a name over, seed before updating, and publish from another computer. Against 55dfe400, each of those rules breaks an invariant in one step. |
| `nesting` | share and publish folders that lie inside one another, add and lift exclusions, rename. It checks only for losses and leaks |

Every scene can also pause, resume, remove, wait, kill the daemon and damage its cache. Three requests in eight carry a
fault: a disk that is full before or just after the confirmation, or a kill after a given number of the daemon's disk
jobs.

After every step, five invariants must hold.

1. **No file is lost.** No two files in the model have the same bytes, so every content that was once visible on the
   owner's disk must still be somewhere on it. The only exception is a mirror's copy of a file that a running publisher
   has.
2. **No excluded file can be fetched.** This is checked after every disk job, and not only after every step.
3. **Every link is served, or reported as broken.** If all of a link's files are there, a notice is no excuse for not
   serving it.
4. **A refused request changed nothing** that the API shows.
5. **A confirmed request survived:** the daemon's transfers, pauses, rules, selections and subscriptions are the
   model's.

It also checks that editions are never mixed, that `saved` and `intact` are true, and that a repair undoes no edit
without asking.

## 100,000 steps

    python -m tests.model --steps 100000 --seed 101 --processes 3 --keep-going

At 7ff79d2 that made 101,848 steps in the first four scenes. They held 35,581 confirmed and 5,664 refused requests,
17,388 kills, 5,167 full disks, 3,706 damaged caches, 267 damaged databases and 2,179 hostile editions. It reported two
violations, and both were the model's own.

| run | report | cause |
|---|---|---|
| `sharing`, seed 140 | A refused request changed something. | An earlier, confirmed request ended between the model's two looks. The model now waits for it. |
| `reading`, seed 193 | A saved download lacks a file. | An update's swap fell into the 2 ms between the daemon's answer and the look at the folder. The model now asks again. The daemon had a window just after that one, until the earlier transfer's removal was committed, and that is closed too. |

So the long run found almost nothing, in code in which [an attacker](attacking-the-store.md) had just found 40 defects.
More steps do not make up for a step that the model lacks. The `nesting` scene was written afterwards. On 0fc3e6c it
reported a leak for 7 of its first 17 seeds, and in 37,000 steps on the mended code it found two that nobody had seen.
Both came from one request that listed a folder together with the folder above it, and both let a later rename release
an excluded file.

After the third attack's fixes, 15,037 steps in all five scenes at 03ddc99 (`--steps 15000 --seed 401`) reported
nothing.

After the fourth attack's fixes, 102,524 steps in all five scenes at b0326aa (`--steps 100000 --seed 501 --processes 3
--keep-going`) reported nothing. They held 33,533 confirmed and 8,561 refused requests, 16,961 kills, 5,015 full disks and
1,754 hostile editions. The model's owner now answers [the daemon's questions](asking-first.md), and did so 619 times. In
`nesting` the owner confirms only a list that names no private file, so a list that omits one shows up as a leak. The
fifth attacker nevertheless found 23 defects in that code, mostly in steps that the model lacks.
After those were fixed, 28,117 steps at 5656115 (`--steps 25000 --seed 701`) reported nothing.

17,697 steps in all seven scenes at 373fba53 (`--seed 770000 --keep-going`) reported nothing.
8,965 steps at 2b3fb03c (`--seed 780000`) reported two violations. One was [a bug](bugs/first_exclusion_voids_its_own_code.md). The other
(`--scene everything --seed 780006`) was at first taken for the model's error, but was [a bug too](bugs/verify_misses_rot_after_a_removal.md).

11,441 steps in all twelve scenes at 516a07d0 (`--seed 900001 --keep-going`) reported one violation, which was the model's own. The owner in
`confirming` did not know the question whether a folder is a collection that was listed before. That stopped 21 of 21 further seeds of that scene, and CI's
seed passed by luck. The owner now answers it, and 2,923 steps from seed 900007 reported nothing.

## Does it fail on release 0.2.0?

The five newest scenes ran against the source of a58953ad, with CI's seed and no planted bug. Each stopped at its first violation.

| scene | steps, with the replay | violation |
|---|---|---|
| `sampling` | 174 | An update deleted the last copy of a complete file in a draft. |
| `checking` | 208 | After 32 editions by a script, a check hid a lost file. |
| `curating` | 160 | A collection that had moved was published under another's licence. |
| `restoring` | 152 | A home that came back from a snapshot seeded without a confirmation. |
| `visiting` | 206 | Opening one lasting link gave visitors the whole catalogue. |

## Takedowns

Release 0.3.0 passed all twelve scenes, although most of its takedowns reached no mirror. Every scene looked only at what the owner's own daemon served. `withdrawing`
has four more daemons: a mirror, a gateway, a follower who seeds, and a reader who says what the newest edition lists. It was written from the rules in words, before
its author had seen the code for them.

A takedown is one request, and nobody makes a second, whatever the answer was. Afterwards:

1. The publisher serves no ended link, and announces an edition that lacks it and keeps every other collection.
2. A mirror or gateway that is awake stops too. One that has been away for a minute gives out nothing of it when it returns, even if the publisher stalls just then.
   Strangers wait for the mirror with the old links, over the network, so the check does not depend on how a mirror goes dark.
3. An edition that only adds darkens neither, even if it cannot be fetched.
4. A follower stops once it has updated, and stays stopped across a restart until its owner resumes. It stops for no correction, and for no other catalogue's takedown.
5. No script lists a folder that was left out, or gives out a truncated, missing or reverted file. No new computer signs unasked.

The publisher never leaves for longer than the ring keeps its pointer, since nobody could then know of the takedown. The gateway is asked through its
`ReadingRoom`, and not over HTTP.

### It fails on release 0.3.0

The scene ran against the source of fc2e646a, with no planted bug: `python -m tests.model --scene withdrawing --seed N`. The three seeds made 316 steps together, with the replays.

| seed | the last step | violation |
|---|---|---|
| 0 | `leave_a_collection_out(is_answered=False)`, the second of its run | a file is leaked: the publisher serves ['voices'] |
| 1 | `stop_giving_out_hidden_files(is_answered=False)`, the seventh | a file is leaked: the publisher serves ['maps'] |
| 2 | `a_script_publishes_from_a_new_computer(is_alone=False)`, the second | a file is leaked: a home without the history has signed unasked |

A search stops at the shallowest bug, which says nothing of the other checks. So `tests/model/test_takedowns.py` has the shortest run to each. On fc2e646a, 17 of the 20 failed:

| run | violation on fc2e646a |
|---|---|
| the page saves, a publication is refused, the only file | No edition without the file is announced. |
| hidden files, a script after a takedown | The publisher serves the link. |
| an allowed edition | The mirror goes on serving it. |
| the last collection | The request is refused. |
| the mirror sleeps, or loses its line | A waiting stranger gets the collection. |
| the gateway sleeps, loses its line, or is killed | Visitors get the ended link. |
| a follower seeds | It goes on seeding. |
| a file is truncated, missing or reverted | The script publishes it. |
| a new computer | It signs unasked. |

The three that held are a mirror that is killed, and the two that guard against stopping too much. One of those, an edition that only adds, did fail on the first code for the rules, whose
publisher did not yet say that an edition only adds.

### What it found in the new code

| scene and seed | bug |
|---|---|
| `withdrawing`, 0 and 1 | Once a collection's only file had been excluded, every later `publish --keep` was refused, since that collection was empty. |
| `withdrawing`, 2 and 3 | A gateway served an ended link for 1.7 to 3.2 s after its line had returned, in nine outages of nine. It noticed a break only once it heard a relay again. |
| `checking`, 0 | If the next check after an answer was `verify --accept`, no entry of the log named the edits that the answer had accepted. |

The short run for the gateway had passed in spite of the second bug. Its gateway went away before the ring had first answered it, and so was dark anyway. Only the search, whose invariants wait for
the gateway before the first step, showed that. The scene now waits for it as it is set up.

It missed a route, which a tester with real processes found: a private file is deleted and published away, and only then excluded. The scene excludes only files that the newest edition
lists. As before, the model finds nothing in a step that it lacks.

## Does it find old defects?

`tests/model/bugs.py` puts old defects back as patches. CI replays a short run for each. This table is of a blind
search from seed 1, at 8d4896f:

    python -m tests.model --bug NAME --steps 15000

| defect | steps until it was found |
|---|---|
| `partial_copy_is_shown_as_saved` | 152 |
| `exclude_matches_nothing` | 158 |
| `exclusion_lost_in_crash` | 166 |
| `removed_share_kills_catalogue_link` | 170 |
| `download_reverts_an_edit_of_the_same_size` | 222 |
| `repair_reverts_an_edit` | 228 |
| `update_erases_earlier_edition` | 318 |
| `exclusion_forgotten_silently` | 328 |
| `mirror_is_its_own_witness` | 398 |
| `exclusion_undone_by_restart` | 550, once a crash in the patch itself had been mended |
| `abandoned_update_undoes_later` | 683 |
| `refused_publish_takes_archive_down` | 1,219 |
| `mirror_deletes_last_whole_copy` | 9,100 |
| `verify_ignores_later_files` | not found in 15,427; it needs six particular steps in order |

Six more defects were put back for the `competing` scene, and searched for in the same way:

| defect | steps until it was found |
|---|---|
| `killed_update_hides_saved_copy` | 162 |
| `rotten_proof_removes_intact_file` | 248 |
| `killed_update_drops_saved_files` | 336 |
| `killed_update_strands_added_files` | 1,311 |
| `waiting_update_undoes_later_edition` | 2,137 |
| `old_home_reports_stale_progress` | 3,405 |

Without a planted bug, its first 17,000 steps reported six violations. Two were real: an old home's figures for a saved
part outranked the destination's. Three were the model's own error, which expected progress to outlive an edition that
had been replaced, and one was a race in the model, between a request and the save of an earlier one. After those were
fixed, 9,593 steps (`--scene competing --seed 6 --steps 7000`) reported nothing.

The counts include Hypothesis's replay of the failing run.
