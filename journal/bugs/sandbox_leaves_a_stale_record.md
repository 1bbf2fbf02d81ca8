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

**Limit.** The link cannot be made on FAT, from a subvolume, or by a service whose home was restored straight into its sandbox. Such
a service can leave no trace that outlasts its home, so only the first rule protects it.

**Failed attempts.** Holding every restored home breaks `links_stay_served`. Refusing changes inside the sandbox would block
withdrawals. Letting no record vouch without the link held every restore of a btrfs snapshot, and every one on exFAT. Linking the
record itself was not tried, because a backup that is copied over the home would write the old record back through the link.
