# A `catalogue update` that was waiting undid an unsubscription

**Found by.** An independent tester of the clients.

**How it showed.** `catalogue update` waited for a publisher that was away, and `catalogue unsubscribe` succeeded meanwhile. When
the publisher returned, the catalogue was followed again.

**Cause.** Storing a pointer or an edition also subscribes, and an unsubscription ended only the daemon's own updates.

**Fix.** Once an update has seen that a catalogue is followed, it stores only while that is still so, which it checks in the same
transaction. Otherwise it fails, and says why.

At first, a command whose daemon restarted sent its request again, and that subscribed. `catalogue update` now sends
`only_followed`, with which a request never subscribes.

**Test.** `test_an_update_that_is_waiting_does_not_undo_an_unsubscription`,
`test_an_update_that_is_sent_again_after_a_restart_does_not_undo_an_unsubscription` and, with real processes,
`test_an_update_that_outlives_its_daemon_does_not_undo_an_unsubscription`.

**Cost.** The API has one more field. An earlier release's daemon refuses it, and is then asked without it.
