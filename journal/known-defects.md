# The known losses, leaks and wrong answers

A review of release 0.3.0 listed 136 bugs, of which 63 lose data, give out something private, or answer falsely. Five rules were to end them
([consent](consent.md), [one place](one-place.md), [one inventory](inventory.md), [takedowns](takedowns.md) and [silence](silence-is-no-answer.md)).
This entry says what became of each. A *limit* is stated in [the known issues](../docs/known-issues.md#limits), and its reason is below or in
[the earlier review](arguments-reviewed.md). Tests are under `tests/`.

## The rows

| id | class | what happened | now | test, or reason |
|---|---|---|---|---|
| B1, B2 | loss | A script published a truncated file, or dropped a vanished folder | fixed | `client/test_consent.py` |
| B3 | loss | An edit that keeps size and date is undone | limit; the edit is kept | earlier review |
| B4 | loss | Another account's repair undid an edit | fixed; a limit on Windows and between computers | `archive/test_consent.py` |
| B5 | loss | Only a reminder protected the key | fixed in the page; commands remind | `cli/test_first_backup.py` |
| B6, B9, B106, B107, B121 | leak | Five ways to take down left mirrors, or a link, serving | fixed | `client/test_takedowns.py`, `cli/test_takedowns.py` |
| B7, B8, B10, B105 | leak | A script signed over an edition, or published what was left out or reverted | fixed | `client/test_consent.py` |
| B11 | leak | A follower seeded a withdrawn file | fixed | `client/test_takedowns.py` |
| B12 | leak | `--all-new-files` gave out an excluded file that was moved, edited or merged | fixed; a limit for an edited and renamed *copy* | `client/test_excluded_files.py`; [reason](excluded-files.md#what-is-left) |
| B13, B14 | leak | So it did in another's former place, or behind a symbolic link | fixed | `client/test_known_issues*.py` |
| B15, B16 | leak | A new computer signed over the live edition | fixed | `client/test_known_issues_with_controls.py`, `client/test_restarted_ring.py` |
| B17, B18, B19, B108 | leak | A mirror or gateway served an old edition | fixed; a limit if nobody online has heard | `client/test_dark_mirrors.py` |
| B20 | leak | A stale record vouched for a backup | fixed; a limit for some containers | `library/test_rollback.py`; [below](#b20-a-container-that-hides-the-record) |
| B21 | leak | A snapshot of the whole disk undoes exclusions | limit | earlier review |
| B22 | leak | An upgraded gateway offered cited catalogues | **fixed here** for an interrupted upgrade; a limit after 0.3.0 | `upgrade/test_cited_catalogues.py`; [below](#b22-a-home-that-has-run-both-earlier-releases) |
| B23 | leak | On a full disk, each command drew its own guards | **fixed here** for spares and later draws | [`runtime/test_saved_guards.py`](bugs/parallel_commands_each_draw_guards.md) |
| B24, B25, B26 | leak | A relay or a directory learns an address | limits | earlier review |
| B109 | leak | Python in Latin-1 gave out an excluded folder | fixed, by a refusal | [its entry](bugs/python_in_latin_1_gives_out_an_excluded_folder.md) |
| B110 | leak | An update dropped an access list | fixed | `store/test_permissions.py` |
| B27 to B30, B34, B35 | wrong | False verdicts after a move or an upgrade | fixed | `client/test_baselines.py`, `client/test_moved_collections.py`, `client/test_known_issues_with_controls.py` |
| B31, B32, B33 | wrong | A folder got another's patterns; a new file was "damaged"; damage was accepted unseen | fixed | `client/test_known_issues.py` |
| B36 | wrong | Rot in a copy without dates was called an edit | the label is fixed; a limit | earlier review |
| B37 | wrong | Rot in a moved file is shared as new | fixed where the home has a record; a limit | `client/test_places.py`; earlier review |
| B38, B39 | wrong | One relay's word was enough; `published` was said too soon | fixed | `client/test_outages.py`, `client/test_restarted_ring.py` |
| B40 | wrong | `published` with a revoked key | fixed; a limit after a snapshot | earlier review |
| B41 | wrong | Namesakes swapped lasting links | fixed | `client/test_takedowns.py` |
| B42, B43, B47 | wrong | A second key copy; a cut link; a restored directory | limits | earlier review |
| B44 | wrong | A removed collection counted as a copy | fixed | `client/test_counting_copies.py` |
| B45 | wrong | `sharing` after the ring lost its slots | fixed, but noticing takes [4 s for each relay](bugs/brief_floods_hide_a_large_archive.md#relays-that-lose-their-slots) | `rendezvous/service/test_renewal.py` |
| B46 | wrong | A PDF showed a neighbouring page | fixed: an unproved number is marked | `cli/test_pdfs.py` |
| B111, B112, B113 | wrong | A mirror showed no progress; a dead directory "answered"; news was lost | fixed | `client/test_mirror_status.py`, [its entry](bugs/dead_directory_goes_unnoticed.md), `library/test_news.py` |
| B114 | wrong | A failed check said that it had recorded | fixed | `cli/test_verdicts.py` |
| B117 to B120, B122 | wrong | The page hid changes, pinned a licence, or misstated an exclusion or a move | fixed | `cli/test_consent.py`, `client/test_exports.py`, `cli/test_moves.py`, `cli/test_takedowns.py` |
| new | loss | A ban or unban is lost after a lost disk | OPEN: the fix is a tested patch that changes the wire. A limit if no colleague had heard | [its entry](banning-relays.md) |
| new | leak | An exclusion of a file that only a newer edition has said nothing of the mirrors | **fixed here**: it says so. Signing is a limit | `client/test_takedowns.py`; [below](#a-takedown-under-a-newer-edition) |
| new | wrong | Ctrl-C at start-up printed a traceback | **fixed here**, from the first import of the command | `cli/test_refusals.py` |
| new | loss | A script shares a truncated file of an unlisted folder, under a new link | limit | [reason](consent.md#the-options) |

Each fix that is marked in bold has a test that fails without it.

## The expected failures, and the other known issues

Every expected failure was read for its class. Those for B3, B21, B24, B25, B26, B36, B37, B40, B42, B43, B47 and a download whose link has ended stand for limits. Most of the rest are
waits, floods or a relay's delay. These come near to a loss, a leak or a wrong answer, and are still open:

| known issue | why it stays |
|---|---|
| [The Back button leads to another account's page](bugs/bookmark_leads_to_a_neighbour.md) | It needs a hostile account. The browser asks whoever holds the port, at a time when none of our code runs. |
| [Timing finds a guard](bugs/timed_bursts_find_a_busy_guard.md), [a last hop repeats a relay](bugs/a_seeders_last_hop_can_repeat_a_relay.md), [a request is replayed](bugs/replays_are_forgotten_at_a_restart.md) | Each needs a hostile peer or relay, and has its reason in its entry. |
| [A killed update leaves files in `replaced`](bugs/killed_update_hides_saved_copy.md) | Nothing is lost, and the next `get` or `verify` puts them back. One replacing rename could destroy an edit. |
| [The monthly limit is exceeded by half a second](bugs/monthly_limit_forgets_ten_seconds.md) | Saving an allowance before spending it would stop the other commands too early. |
| [An old `verify --every` checks nothing after an upgrade](bugs/upgrade_ends_a_running_schedule.md) | It is an earlier release's process, which leaves no sign in the home. |
| [A network's file is called another network's](bugs/current_network_file_is_called_another_network.md) | A file made without `--replaces` has no evidence that it is not. |
| [A trial copy pauses a transfer](bugs/trial_copy_affects_the_real_home.md), [an unrelated file is asked about](files-in-doubt.md#what-cannot-be-known) | These are guesses that only stop something. |

## The reasons that were still missing

A model that wrote none of the five rules tried to refute these by reading the code. It also made the fixes in bold, so those need another's check.

### B20: a container that hides the record

The home has no link to its witness, cannot see the folder above, and changes its exclusions. An older backup is then confirmed outside, beside the stale record.

**It falls as a proof, and stands as a choice.** The home in the container does know something: it once kept a record, and finds none. It could stop there. But it can neither
spoil the witness nor see that its owner has deleted it, so stopping only leads to a question whose answer it must take on trust. That is a warning, and it would also stop every
home that is carried to another computer. The other end could be strict instead, and let no record vouch that had no link when it was written. That [was built
twice](bugs/sandbox_leaves_a_stale_record.md), holds every restore on exFAT or from a btrfs snapshot, and still misses a home that was restored into its container. Only holding
every restore closes it, and a confirmed home with a current record is promised to serve. The leak needs a person to confirm a summary that shows the backup's date and its exclusions.

### B22: a home that has run both earlier releases

**It stands.** Release 0.3.0 rewrote the format and the stamp, and left a cited catalogue's record the same as a subscription's. Doubting them all would empty every working
gateway at its upgrade. It would hide nothing either, since such a gateway has been offering those catalogues all along.

### A takedown under a newer edition

The design asked that a takedown subtract from the newest edition that the ring knows, and also that only the home which signed that edition sign unasked. They
agree while that is this home. Otherwise the second wins. None of these was built:

| way | what it would cost |
|---|---|
| Fetch the newer edition, and sign it without the collection | A hidden publisher would ask for its own catalogue through its downloading guards, or wait for a seeder that has gone. It has no hashes for that edition's links, so it would have to guess which have the file. |
| Sign the home's own edition without the collection | That lists again whatever the newer edition took down, so one leak is traded for another. |
| Sign an empty edition | A forgotten laptop could take a whole archive off its mirrors, unasked. |

All three also stop the other computer, which serves nothing under an edition that it did not sign. Its owner must then publish there, where the exclusion is unknown, and
the file returns. So only a person can finish such a takedown.

**But the argument assumed that the person is told, and that was false.** An exclusion was compared with the home's own edition. If the file had been added later, nothing was taken down, and
`exclude` answered null while mirrors served it. That guess is gone: under a newer edition, every exclusion says that mirrors have not been told, and what to do.

## The size of `library`

The aim was under 11,100 lines, from 12,193. **It was missed:** one way to look up a record, the listings and the rules, and to change a setting, saved about 75 lines, of which the fixes took back 10. A search for
repeated runs of four lines found no other logic, and a search for unused names found one function. The rules' own deletions had been made already, and features added since have taken their place.
What is left was judged by reading, and not tried:

| candidate | lines | why it stays |
|---|---|---|
| `migration.py`, `earlier_homes.py` and `conversions.py` | 638 | Homes of every earlier format must open whole. |
| `rollback.py`'s record and witness | about 330 | Every restored home would be held, and a confirmed one is promised to serve. |
| `first_withdrawal.py` | 212 | An exclusion would wait for every disk of its request, even one that hangs. |
| `known_files.py` and `excluded_files.py` | 566 | Their guesses only ask. Without them, rot and excluded files go out under another name. |
| The check against overlapping shares, beside `known_files.py` | about 60 | It also serves `verify`, and names the path whose check can repair the file. |

## The runs

- **The model** (`--seed 7486000 --keep-going`) made 7,453 of the 10,000 steps that were asked for, on a core that it had to share. It found no loss and no leak, and one refusal, on seed 7486005. Exclude, share,
  restore an earlier backup, and a script's `share --all-new-files` is asked a question. That is right, since the home lacks the last link. The model still expected the wider waiver, and now allows the question in just that case.
- **Its brief runs** of `everything` and `curating` reached their limit of 480 s while the machine's load was 110 to 240. They broke no invariant before that.
- **Thirteen scripts** of the review ran on real processes, before the fixes in bold. Twelve held, and one needs mergerfs. None covers B20, B22 or B23.
