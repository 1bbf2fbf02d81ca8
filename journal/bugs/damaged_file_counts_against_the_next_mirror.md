# Damaged files that one mirror had left counted against the next mirror of that collection

**Found by.** An independent tester of the clients, by reading.

**How it showed.** Two mirrors use one folder. One deletes a copy that it has repaired, and the other then fetches that collection. The first
one's damaged files took from the second's `--disk`. Once both had deleted the copy, each was charged for the files of both.

**Cause.** A marker said only that a mirror had left something in a copy's folder, and a present copy's marker took precedence.

**Fix.** When a mirror deletes a copy, its marker lists the repairs whose files it leaves. Those count against that mirror alone.

**Test.** `test_mirrors_that_hold_a_collection_in_turn_each_count_only_their_own_damaged_files`.

**Cost.** The `-repaired` marker now has content. One that a crash or a full disk has left empty is counted as before.
