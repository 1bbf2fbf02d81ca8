# The next line was joined to an intact link

**Found by.** An independent tester of the fixes to links.

**How it showed.** `LINK/box1`, with `2` on the next line, saved `box12`. A lasting link of 0.2.0 before `P.S.` was called
withdrawn.

**Cause.** [The fix for wrapped links](wrapped_lasting_link_gets_another_collection.md) joined lines without a doubt if the
text had no space, or the next line did not look like a word.

**Fix.** Every line break in unchecked names gives two readings, unless a percent escape shows that the link goes on. The
catalogue chooses between readings of a name, and two of a path are refused.

**Test.** `test_the_next_line_is_never_simply_joined_to_an_intact_link` in `tests/manifest/test_citation.py`.

**Cost.** An exact link that is wrapped in or just before its path is refused, and not mended.

**Failed attempts.** None.
