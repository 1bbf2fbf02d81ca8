# A `catalogue update` that was waiting undid an unsubscription

**Found by.** An independent tester of the clients.

**How it showed.** `catalogue update` waited for a publisher that was away, and `catalogue unsubscribe` succeeded meanwhile. When
the publisher returned, the catalogue was followed again.

**Cause.** Storing a pointer or an edition also subscribes, and an unsubscription ended only the daemon's own updates.

**Fix.** Once an update has seen that a catalogue is followed, it stores only while that is still so, which it checks in the same
transaction. Otherwise it fails, and says why.

**Still open.** A command whose daemon restarts sends its request again, and that subscribes. The request needs a field that tells
`update` from `subscribe`, which has not been attempted.
`test_an_update_that_is_sent_again_after_a_restart_does_not_undo_an_unsubscription` is an expected failure.

**Test.** `test_an_update_that_is_waiting_does_not_undo_an_unsubscription`.

**Cost.** None.
