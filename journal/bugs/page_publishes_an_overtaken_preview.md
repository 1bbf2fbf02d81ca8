# The page published from a preview that a colleague had overtaken

**Found by.** A developer of the earlier fixes, who listed it as a known issue.

**How it showed.** Its edition dropped a collection that had been added meanwhile, or listed one that had been dropped.

**Cause.** The page sent the paths on its screen, without the edition from which they came.

**Fix.** A preview has `kept_from`, which the page returns and the accepting transaction checks. After the refusal, the page shows
a new preview and keeps its draft.

**Test.** `test_a_preview_that_a_colleague_has_overtaken_is_not_published` in `tests/cli/test_drafts_and_questions.py`.

**Cost.** The user must press the button again.

**Failed attempts.** None.
