# `list` showed an accepted edition's pass for the next edition

**Found by.** An independent tester of the clients, by reading the code. A developer then reproduced it.

**How it showed.** After `verify --accept` and `get --update`, `list` called the new edition intact. It had never been checked.

**Cause.** A log entry named its download only if the check used the download's own manifest, and not a baseline.

**Fix.** Every check of a path at which a download is saved names that download.

**Test.** `test_an_acceptance_is_not_shown_as_a_pass_of_the_next_edition`.

**Cost.** None. Entries that earlier builds wrote stay as they are, until the next check.
