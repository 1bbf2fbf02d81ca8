# A mirror does not pass on a newer edition that it has heard of but could not fetch

**Found by.** An independent tester who ran the first form of the storm, on seed 41006 at b4449f90, which broke `catalogue_is_newest`.

**How it showed.** A publisher announced a second edition, and went offline before its mirror had fetched it. While that announcement lasted, a new reader got
no edition at all. Once it had lapsed, a new reader was given the first as the newest, although the mirror knew better. That breaks P51 and then P46.

**Cause.** A mirror announces only the pointer of the edition that it serves. A reader that has seen a pointer accepts no older edition.

**Fix.** A mirror announces the newest pointer that it knows too. A reader that gets nothing of that edition for 30 s takes the best older one of the same
signing key, shows it as outdated, and exits with status 1. [The journal](../editions.md#when-the-newest-catalogue-cannot-be-had) has the reasons.

**Test.** `test_a_new_reader_hears_of_an_edition_that_only_a_mirror_knows_of`, `test_a_new_reader_gets_the_edition_of_a_mirror_whose_publisher_has_gone`
and `test_after_a_pointer_an_older_edition_is_outdated_and_a_replaced_key_is_void`.

**Failed attempts.** At first only the mirror was changed. A new reader then had no catalogue after 90 s. If the publisher never returned, nobody could ever
have subscribed again, which is what a mirror is there to prevent.
