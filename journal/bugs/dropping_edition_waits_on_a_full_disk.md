# An edition that drops a collection waited for room, while the collection was still served

**Found by.** An independent tester of sharing and publishing.

**How it showed.** With the daemon running, the home's disk filled while `catalogue publish --keep --without x` was reading
its folders. The command reported `waiting` at the stage `disk` every 30 s, and a new reader downloaded x. Once there was room,
the edition was signed. The command never claimed success before that, but it did not say that x was still served.

**Cause.** A dropped collection is served until the new edition has been stored, so such a request should fail instead of
waiting. But the refusal had to be recorded on the same full disk. Until it was, the request stayed pending and was tried again.

**Fix.** A collection that is left out is now [taken down](../takedowns.md) when the request is accepted. So the request may wait for
room like any other, and `list` says that mirrors have not been told. A refusal may use the home's reserve, as a pause or a removal does.

**Test.** `test_a_dropped_collection_is_not_served_while_its_edition_waits_for_room` in `tests/client/test_full_home.py`.

**Cost.** Each refusal rewrites the reserve of 128 KiB.

**Failed attempts.** Exempting such an edition from [the wait for a link](a_full_disk_refuses_a_first_start.md) helped only
if there was room for the refusal. Holding the refusal in memory failed the command at once, but a restart carried the request out after all.
