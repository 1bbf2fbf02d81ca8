# A new working key did not revoke one that another computer had made in the same minute

**Found by.** An independent tester of the publishing tools, by reading.

**How it showed.** Two homes ran `catalogue rekey` with one master key, 30 s apart. The second then published, and readers would
still have accepted editions from the first key.

**Cause.** A key's generation is the time in minutes, unless the home knows of a later one. Readers compare only versions.

**Fix.** `rekey` waits for the next full minute before it makes the key, which therefore outranks every key that existed when the command
began. Two commands that run at once can still tie. So a key also signs nothing after an edition that another key of its own generation has
signed. `publish` then says to run `rekey` again.

A new computer whose clock was behind drew a generation that was too low (K20). This was thought impossible to fix, but both computers use the
master key's file. So each generation is noted in a hidden file beside it, and the date of the home's signed list is a floor too.

With another copy of the master key, or a write-protected one, nothing tells of a key that was dated ahead. So no such key is made any more. Unless
the home's list is from the last hour, `rekey` first fetches one, as `doctor` does, and refuses if the clock is over an hour ahead of it or five
minutes behind, or if none arrives in 30 s. `--trust-clock` overrides that (`test_rekey_makes_no_key_by_a_clock_that_the_network_contradicts` in
`tests/cli/test_rekeying.py`).

Open: a key that an earlier release has dated ahead, or one from a home that has no network or is unconfirmed, and so can ask nobody. Once that key is
used, the next `publish` reports a newer edition, and `rekey` then revokes it.

**Test.** `test_a_new_key_outranks_an_unused_one_from_the_same_minute` and `test_a_key_that_does_not_outrank_the_last_editions_signs_nothing` in
`tests/library/test_keys.py`. `test_a_new_key_outranks_an_unused_one_from_a_faster_clock` tests the note.
The second case of `test_a_key_from_another_copy_of_the_master_key_outranks_it_too` is the strict expected failure.

**Cost.** Every `rekey` takes up to a minute. After a tie, it has to be run again. It holds the catalogue's lock while it waits, so a daemon that
started meanwhile did not serve the catalogue until its next try, two minutes later, as an independent tester found. A publication that is
resumed now waits for the lock, and says so (`test_a_daemon_that_starts_during_a_rekey_serves_its_catalogue_soon_afterwards`).

**Failed attempts.** Two were rejected unbuilt. If `rekey` waited without the lock, a daemon that started meanwhile would make the
revocation fail. If it took its generation only from a fresh list, it would need the network while the master key is connected.
