# `catalogue backup` confirmed an existing copy that `rekey` then refused

**Found by.** An independent tester of the operator's tools.

**How it showed.** One letter of a backup's fingerprint had rotted. A second `backup` said that the key had been copied, but
`rekey` on a new computer refused the file. Also, with the stick unplugged, the guide's `rekey usb-stick/lanternfish-*.key`
moved the master key to a file of that literal name on the computer's own disk.

**Cause.** `backup` checked only the key's line. A shell passes on a wildcard that matches nothing, and `rekey` took it for a new name.

**Fix.** `backup` reads the copy as `rekey` does. `rekey` creates no file with `*` or `?` in its name.

**Test.** `test_a_backup_that_rekey_would_refuse_is_not_confirmed` and
`test_the_master_key_is_not_moved_to_a_wildcard_that_matched_nothing` in `tests/library/test_keys.py`.

**Cost.** None.

**Failed attempts.** None.
