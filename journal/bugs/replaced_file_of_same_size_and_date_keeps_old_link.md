# After a redaction that kept the size and date, `share` announced the old link

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `replaced_file_of_same_size_and_date_keeps_old_link`, readers got the unredacted file from a
mirror.

**Cause.** 18396da1 took every such file for a bad copy, so that corruption would not be published, and inverted the
test that said otherwise. The two cases cannot be told apart.

**Fix.** A file that has been replaced by another gets its own hashes again. `share` and `catalogue publish` ask about
it in any home, even with `--all-new-files`, and `verify --accept` still refuses it until it is touched.

A file that is overwritten in place, as `cp -p` does, has a new change time. The daemon, and a command at a terminal, then
read it, and ask the same question if its content differs. A confirmed file gets new hashes.

Open: a program, or a command with neither a daemon nor a terminal, or with `--json`, still warns and keeps the old link. Rot followed by
`chmod` leaves exactly the same file, and a service that starts again after that must go on serving its intact files
(`test_rot_does_not_pass_for_an_edit_when_the_cache_has_been_deleted`). No rule can satisfy both without somebody to ask.
The remedy is to `touch` the file, and share again.
One case of `test_a_command_without_a_daemon_asks_about_an_overwritten_file` is the expected failure.

On Windows, Python reports a file's creation time in place of its change time, so at first no command noticed a write in
place. `system.change_stamp` now adds the change time that Windows itself reports. `tests/system/test_changed_files.py`
fails under Wine without that, and passes with it. It has not been run on real NTFS. FAT and exFAT keep no change time, so
there such a write leaves exactly what rot does, and no fix is possible. Any `share` may then keep the old link without a warning.
`test_an_overwritten_file_is_asked_about_on_a_disk_without_change_times` imitates that, and is an expected failure.

**Test.** `test_a_file_replaced_by_one_of_its_size_and_date_makes_a_new_link` in `tests/library/test_links.py` is
restored, and `tests/client/test_confirming.py` has the question.

**Cost.** After a bad copy to another disk, `share` stops with the question, where it used to warn and serve the old
link. After a change of owner or permissions, the next request reads the affected files twice, and stops with the question
if one has rotted. The daemon serves the old link meanwhile. On Windows, the first request after an upgrade reads every file
twice likewise, and each later one opens every file to ask for its change time.

**Failed attempts.** The first version also asked about two files that had swapped names, which stopped
`accept_undoes_edit` in a home with no exclusions.

We also made every command refuse, with or without a terminal. The yardstick's rotting seeder flips bits in place, restores
the date, and may be killed and started again. Given files treated in that way, `share --json` exited with status 1, which
the yardstick counts as a violation, and two tests of rot in `tests/library/test_links.py` failed. The change was undone. A
restarted `share` must keep running and print a link, and the only other link would publish the rot as a new collection.

The two remaining answers were then tried on real processes. Two seeders of one collection each had a different file spoilt
as the yardstick does it, and were killed and started again. Unchanged, both print the old link, and a reader saves it from the two.

- With **a new link**, each seeder published its rot, `verify` called the spoilt copy intact, and the reader had not saved the
  old link after 60 s.
- With **the old link served but not printed**, both kept running and the reader saved it. But neither said `sharing` in 40 s,
  or ever would, although the collection could be found. Scripts are promised that event after a restart, and would wait for good.

A refusal, a new link, silence and the old link are all the answers there are, and the command cannot tell the two histories
apart. Only the old link keeps the promises about a restarted seeder.

We also asked wherever the contract does not forbid it: in `catalogue publish`, in the Python interface, and in any home that has
excluded something. An independent tester then showed that one rotten file and a `chmod` took an unattended publisher's whole
catalogue offline at its restart. That is worse than the old link with a warning, so the change was undone.

Last, an unattended `catalogue publish` printed the question and served its last edition. On real processes, a publisher of `a` and `b`
was killed, and one byte of `a` was changed in place. It was started with the same paths, and then with `a` and `c`.

| version | same paths | `a` and `c` |
|---|---|---|
| unchanged | `published`, with a warning | `published`; a reader sees `a` and `c`, and cannot fetch `b` |
| asks, and reports the last edition | `published` | `published`, which is false: a reader sees `a` and `b`, and fetches `b` |
| asks, and reports nothing | no `published` in 25 s | no `published`; a reader sees `a` and `b`, and fetches `b` |

The last edition has the old link, so neither version keeps a reader from the old file. Both let one rotten file keep a dropped
collection in service, with no exit status to say so. Neither was kept.
