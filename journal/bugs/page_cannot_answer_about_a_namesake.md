# The page could not share a file with a known name, size and date

**Found by.** A developer of the earlier fixes, who listed it as a known issue.

**How it showed.** The share failed with advice to use `--confirm` at a terminal. A publication also lost its draft.

**Cause.** That question arises only while the files are hashed, and the page had boxes only for a preview's questions.

**Fix.** A tab gets the question with the failed transfer, and shows its box at the next attempt, which has a fresh preview. The
draft that was sent comes back.

**Test.** The two tests of a namesake in `tests/cli/test_drafts_and_questions.py`.

**Cost.** None.

**Failed attempts.** Sending the stored request again with the answer was rejected, because it could lift exclusions that were
made in between.
