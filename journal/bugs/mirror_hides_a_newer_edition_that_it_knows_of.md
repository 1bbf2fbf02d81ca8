# A mirror does not pass on a newer edition that it has heard of but could not fetch

**Found by.** An independent tester who ran the first form of the storm, on seed 41006 at b4449f90, which broke `catalogue_is_newest`.

**How it showed.** A publisher announced a second edition, and went offline before its mirror had fetched it. While that announcement lasted, a new reader got
no edition at all. Once it had lapsed, a new reader was given the first as the newest, although the mirror knew better. That breaks P51 and then P46.

**Cause.** A mirror announces only the pointer of the edition that it serves. A reader that has seen a pointer accepts no older edition.

**Fix.** Open. Check the edition's date, and update once the publisher is back.

**Test.** `test_a_new_reader_hears_of_an_edition_that_only_a_mirror_knows_of` is the strict expected failure.
`test_a_new_reader_gets_the_edition_of_a_mirror_whose_publisher_has_gone` guards against the attempt below.

**Failed attempts.** The mirror was made to announce the newest pointer that it knew too, under a second secret. The expected failure then passed, but the
other test failed: a new reader had no catalogue after 90 s. If the publisher never returns, nobody could ever subscribe again, which is what a mirror is there to prevent.

Readers could make up for that by falling back on an older edition. That was not built. It would not help the readers of earlier releases, and
[the protocol](../../docs/protocol.md) forbids it, so that whoever can keep a reader from the newest edition cannot have a superseded one accepted
(`test_a_pointer_alone_is_enough_to_rule_out_older_editions`).
