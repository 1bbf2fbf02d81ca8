# Viewing a fifth collection cut off a response that was in progress

**Found by.** An independent tester of the clients.

**How it showed.** A script read files of five collections at once through `/content`, and one response ended early.

**Cause.** The oldest of more than four viewers was closed even while a read was waiting for it, and that read then failed.

**Fix.** Only a viewer that no request is waiting for is closed to make room. While all four are in use, a request for another collection waits.

**Test.** `test_viewing_more_collections_cuts_off_no_read`.

**Cost.** More than four collections take turns, and connect anew for each turn. It also led to [another
bug](unseeded_collections_hold_every_viewers_place.md).

**Failed attempts.** At first only reads of pieces were protected. They then closed the viewers of `look` calls, which failed instead.
