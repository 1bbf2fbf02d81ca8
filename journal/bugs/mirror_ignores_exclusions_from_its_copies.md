# A mirror ignored exclusions from its own copies

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A mirror's owner excluded a file from one of its copies, or from a folder above them. The request
succeeded, and the mirror went on serving the file. Separately, a home that mirrored its own catalogue went on serving an
edition whose cover came from a picture that had been excluded.

**Cause.** A seeded download told the gate where its copy was, but a mirror did not. Only the publication checked what its
edition quotes.

**Fix.** A mirror gives the gate each copy's real path. A mirror of the home's own catalogue waits while the last edition
quotes an excluded file.

**Test.** The two tests of mirrors at the end of `tests/client/test_withdrawing.py`.

**Cost.** A pattern on a folder above a mirror stops each collection that it matches in part, as it does for downloads.

**Failed attempts.** None.
