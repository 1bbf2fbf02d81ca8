# A publisher whose ring relays never answered served nothing after a start

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** With the lookup of its own catalogue unanswered, a restarted daemon served none of its collections,
although readers look for those at other ring relays.

**Cause.** The collections waited without a limit for [the lookup of a newer edition](restored_home_signs_over_newer_edition.md).

**Fix.** After 40 s, the daemon also looks up a random catalogue. If that is answered, and its own is still not answered
80 s after that lookup began, it serves the collections and goes on looking. Silent relays gain nothing by this, since they
could as well deny that there is a newer edition. A plain timeout would have expired on any machine that starts offline.

**Test.** `test_collections_wait_for_a_silent_ring_only_while_the_network_may_be_away` in
`tests/client/test_other_editions.py`.

**Cost.** A home that was rolled back unnoticed serves its old links while its ring relays are silent. A new edition still
waits for an answer before it is signed.

**Failed attempts.** None.
