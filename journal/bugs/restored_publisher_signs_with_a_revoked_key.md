# Followers silently ignored a publisher that was restored from before a `rekey`

**Found by.** An independent tester of the operator's tools.

**How it showed.** With no record and nobody announcing, the publisher said `published`. A follower's `catalogue update` exited
with 0, and called the later edition older.

**Cause.** A version begins with its key's generation, and the follower took any lower version for an old edition.

**Fix.** An update fails, and says that the publisher must `rekey`, if all that is on offer is dated later than its edition, and
signed with a replaced key. `home show` and the guide list `rekey` among the steps to repeat.

If the restore shows, the publisher [is asked before it signs](../consent.md), and advised to `rekey`.

Open: after a restore that leaves no sign, the publisher still says `published`. Without a record or an announcement it cannot know of the later key, as [after a
snapshot](whole_disk_snapshot_goes_unnoticed.md). It stops once any mirror announces an edition of that key.

**Test.** `test_an_update_fails_if_a_restored_publisher_signs_with_a_replaced_key` in `tests/client/test_other_editions.py`.
What is still open is shown by the strict expected failure `test_a_restored_publisher_does_not_say_published_with_a_replaced_key`.

**Cost.** While only a thief announces, updates fail, as they do while nobody does.

**Failed attempts.** Requiring a `rekey` after every restore was rejected, since the master key may be locked away when a
correction is urgent.
