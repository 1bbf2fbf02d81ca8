# A mirror said `mirrored` although it could not serve the catalogue itself

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** With the publisher offline, the edition in the mirror's `.catalogues` folder rotted, or was left behind in a move. The restarted
mirror said `mirrored`, but nobody could subscribe, although its home still had the edition.

**Cause.** The mirror judged by the home's subscription, and not by what it was seeding. It could get the file only from the network.

**Fix.** Before it fetches an edition, a mirror restores it from the home, if the home's bytes match the edition's link. It says `mirrored` only once
it has the file of the edition that it follows.

**Test.** `test_a_mirror_restores_its_edition_from_its_home` and `test_a_mirror_that_cannot_serve_its_edition_is_not_called_mirrored`.

**Cost.** The stored edition is hashed once more at each fetch. A mirror that cannot get the file waits, and says that the edition has not arrived.
Rot that strikes while it runs is repaired from the network like any other, or from the home at the next start.

**Failed attempts.** None.
