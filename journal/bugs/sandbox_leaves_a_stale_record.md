# A record that a sandboxed service could not write vouched for a backup

**Found by.** A developer, by reading (K7).

**How it showed.** A backup from before the service's first change was restored, and confirmed by a command outside the sandbox.
The service then served what it had excluded.

**Cause.** Only the command that adopted the copy asked whether the record could be written.

**Fix.** A home notes that it has trusted a record, until its daemon starts. A process that finds this note, and cannot write the
record, treats the home as a copy for which nothing vouches.

That did not help if the home never ran in the sandbox again, since backup and record were then byte for byte those of a home that
never had one. So the record now has a witness: an empty file beside it, hard-linked into the home. A process that can neither write
nor retire the record spoils the witness through that link, and a record vouches only while its witness exists and is empty. The
records of release 0.3.0 have none until their home first changes.

A home from before format 3 is the same as its backup. Its confirmation now holds its links, unless its owner adds `--up-to-date`.

**Test.** `test_a_record_that_has_missed_an_exclusion_vouches_for_no_backup`,
`test_a_backup_from_before_a_sandbox_is_held_even_if_it_never_runs_in_one_again`, and
`test_a_home_from_before_format_3_is_held_unless_it_is_said_to_be_up_to_date`.

**Cost.** One more file beside the home. An upgrade from before format 3 needs the flag.

**Failed attempts.** Holding every restored home breaks `links_stay_served`. Refusing changes inside the sandbox would block
withdrawals. Letting no record vouch without the link held every restore of a btrfs snapshot, and every one on exFAT. Linking the
record itself was not tried, because a backup that is copied over the home would write the old record back through the link.

## A home that has no link to its witness

**How it showed.** The link cannot be made on FAT, from a subvolume, or by a service whose home was restored straight into its sandbox.
Its exclusions left no trace outside the home, so the record vouched for a backup that lacked them.

**Fix.** The later restore cannot know, but the service can, since it sees the record. No change is now committed while a record that
misses it could still vouch. A home that finds such a record beyond its reach waits like a copy, so it serves nothing and no withdrawal is
held up. It names the witness, for its owner to delete. If the sandbox shows only when a write fails, the change is refused with the same words.

**Test.** In `tests/library/test_rollback.py`: `test_a_sandboxed_home_stops_while_it_cannot_reach_its_witness`, and the two that follow it.

**Cost.** Such a service stops until one file is deleted. The home remembers that, so that a command outside the sandbox makes no new witness
that it cannot link to. Its backups are then held.

**Failed attempts.** We wrote "no link, no witness" again, and dropped it. It holds every restore on exFAT or from a btrfs snapshot, which
`test_restores_on_disks.py` forbids, and does nothing for a home that is restored into its sandbox.

## A container that hides the record

**How it showed.** By reading. A home without the link, as on FAT or in a subvolume, excluded a file in a container that hides the folder above it. A backup that was
confirmed outside was believed, and served the file.

**Fix.** The record says whether its home had the link. If not, it cannot show that it is the newest. The backup still takes on its restrictions, but its links are held
unless it is confirmed with `--up-to-date`.

**Test.** `test_a_backup_is_held_if_its_home_could_have_changed_where_its_record_was_hidden`, and `test_restores_on_disks.py` on exFAT and btrfs.

**Cost.** Such a restore needs the flag, or its folders must be shared again. The record is written twice when the link is made.

## What cannot be known

A copy of the home may be used in such a container, or on another computer. Its changes never reach the original's record, which is then the same, byte for byte, as one
whose home has not run since. Only holding every restore would cover that, and would end the promise that a home goes on beside its record.
