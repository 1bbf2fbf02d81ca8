# An edition's draft was lost with its tab

**Found by.** A developer of the earlier fixes, who listed it as a known issue.

**How it showed.** Closing or reloading the tab lost every description that had not been published.

**Cause.** Only the tab had the draft.

**Fix.** The daemon keeps it in memory, like the tabs' routes, and gives it to each new tab.

**Test.** `test_a_draft_outlasts_its_tab_and_a_tiff_is_suggested_as_its_cover` in `tests/cli/test_drafts_and_questions.py`.

**Cost.** The draft still ends with the daemon. Of two tabs that edit at once, the later change is kept.

**Failed attempts.** At first, a draft that had been published came back with any later question, and could undo a correction. An
independent tester of the page found that. It now returns only if no edition has been signed since
(`test_a_draft_that_was_published_does_not_return_with_a_later_question`).

That tester also lost a draft by typing in an older tab, and by a publication that failed without a question. The daemon now sends each change to
the other tabs, and a failure brings the draft back as a question does (`test_a_draft_is_not_lost`).
A second tester showed that such a draft stayed after the failed request had been tried again with success. It now goes at the next edition, unless it
has been edited (`test_a_draft_that_has_returned_goes_once_its_request_succeeds_after_all`).
