# A title with a soft hyphen was not found by the word as it is shown

**Found by.** An independent tester of [an earlier fix](search_misses_and_garbles_ordinary_titles.md).

**How it showed.** `Bundesarchiv` did not find a title that had a soft hyphen in the middle of that word
(`lead_soft_hyphen_hides_a_word_from_search`).

**Cause.** The index cut the word at the invisible character.

**Fix.** Soft hyphens are dropped from both the indexed text and the query.

**Test.** `test_a_soft_hyphen_does_not_cut_a_word`.

**Cost.** None.

**Failed attempts.** None.
