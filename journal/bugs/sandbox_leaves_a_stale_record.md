# A record that a sandboxed service could not write vouched for a backup

**Found by.** A developer, by reading (K7).

**How it showed.** A backup from before the service's first change was restored, and confirmed by a command outside the sandbox.
The service then served what it had excluded.

**Cause.** Only the command that adopted the copy asked whether the record could be written.

**Fix.** A home notes that it has trusted a record, until its daemon starts. A process that finds this note, and cannot write the
record, treats the home as a copy for which nothing vouches.

Open: if the home never runs in the sandbox again, the backup and the record are byte for byte those of a home that never had one,
which must go on serving. A backup from before format 3 is likewise the same as a home that is being upgraded, and serves its
links once it is confirmed.

**Test.** `test_a_record_that_has_missed_an_exclusion_vouches_for_no_backup`, which used to confirm inside the sandbox. The strict
expected failure is `test_a_backup_from_before_a_sandbox_is_held_even_if_it_never_runs_in_one_again` in
`tests/library/test_rollback.py`.

**Cost.** Such a home has to be confirmed a second time.

**Failed attempts.** Holding every restored home breaks `links_stay_served`. Refusing changes inside the sandbox would block
withdrawals.
