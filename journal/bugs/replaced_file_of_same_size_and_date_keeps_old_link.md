# After a redaction that kept the size and date, `share` announced the old link

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `replaced_file_of_same_size_and_date_keeps_old_link`, readers got the unredacted file from a
mirror.

**Cause.** 18396da1 took every such file for a bad copy, so that corruption would not be published, and inverted the
test that said otherwise. The two cases cannot be told apart.

**Fix.** Such a file is [in doubt](../files-in-doubt.md), and goes out only on its owner's answer to a question about that alone. An
unattended command serves the intact files and reports `waiting` instead of a link, which is the second answer in the list below. On a
disk without change times, every request reads every file.

On Windows, Python reports a file's creation time in place of its change time, so `system.change_stamp` adds the change time that
Windows itself reports. `tests/system/test_changed_files.py` fails under Wine without that. It has not been run on real NTFS.

**Test.** `tests/client/test_files_in_doubt.py`, and `tests/cli/test_damage_question.py` on real processes.

**Cost.** After a change of owner or permissions, the next request reads the affected files twice. A script that waits for `sharing`
after rot waits until the repair.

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
apart. Silence with a reason was chosen in the end, since a script that waits does less harm than a wrong link.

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
