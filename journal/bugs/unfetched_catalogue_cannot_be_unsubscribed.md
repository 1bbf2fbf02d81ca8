# A catalogue that had never been found could not be unsubscribed

**Found by.** An independent tester of the clients.

**How it showed.** An invitation named an archive that had closed. `catalogue list` omitted it, `catalogue unsubscribe` said that no
catalogue matched, and every `catalogue update` failed for it.

**Cause.** The first two commands knew only the catalogues for which a pointer had been seen.

**Fix.** `catalogue list` names the others in a notice, and `catalogue unsubscribe` takes their links or fingerprints.

**Test.** `test_a_catalogue_that_was_never_found_is_listed_and_can_be_forgotten`.

**Cost.** None. The notice goes to stderr, so the `catalogue` events that scripts read are unchanged.
