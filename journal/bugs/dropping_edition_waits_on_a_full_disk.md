# An edition that drops a collection waits for room, while the collection is still served

**Found by.** An independent tester of sharing and publishing.

**How it showed.** With the daemon running, the home's disk filled while `catalogue publish --keep --without x` was reading
its folders. The command reported `waiting` at the stage `disk` every 30 s, and a new reader downloaded x. Once there was room,
the edition was signed. The command never claimed success before that, but it did not say that x was still served.

**Cause.** A dropped collection is served until the new edition has been stored, so such a request should fail instead of
waiting. But the refusal has to be recorded on the same full disk. Until it is, the request stays pending and is tried again.

**Fix.** Open. Either the daemon would have to hold a refusal in memory, which a restart would forget, or a pending request
would have to withdraw what it drops. Neither has been tried.

**Test.** `test_a_dropped_collection_is_not_served_while_its_edition_waits_for_room`, a strict expected failure.

**Cost.** None. Each of those attempts reads the folders again.

**Failed attempts.** Exempting such an edition from [the wait for a link](a_full_disk_refuses_a_first_start.md) helps only
if there is room for the refusal.
