# An authority dropped the handovers that a relay sent with an older list

**Found by.** The developer of [single parts for updates](routine_updates_take_the_uplink.md), when that change shifted a test's timing.

**How it showed.** A wiped authority asked three relays for the handovers that no list names. Each was one list behind, the authority kept
nothing, and a newcomer with the first network file could not join.

**Cause.** Handovers were taken only from a document with the very list that the node held, or a newer one.

**Fix.** They are taken from any document that verifies.

**Test.** `test_earlier_handovers_are_learnt_from_a_source_that_is_a_list_behind`.

**Cost.** None.
