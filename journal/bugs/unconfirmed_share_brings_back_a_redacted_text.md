# After an unconfirmed share, a repair undoes a confirmed redaction that kept its size and date

**Found by.** A developer, by reading. A reviewer then showed it in a test, but not on real processes.

**How it showed.** A folder was shared, and so was its subfolder or its parent. A name in a file was overwritten in place, and the owner confirmed that
edit for the other share. The folder was then shared again without a confirmation. Once the file had rotted, a plain `verify` set out to fetch the
unredacted text. So did `verify --repair` once the file had been lost.

**Cause.** With no daemon and no terminal, a share [takes such an edit for rot, and keeps its old link](replaced_file_of_same_size_and_date_keeps_old_link.md).
Issuing that link again gives it the highest serial number, so it outdates the link that has the edit.

**Fix.** [Only a person changes a person's files](../repair-plans.md).
A file that two shared versions fit is not taken for corrupted. The plan leaves it out unless it is named, and says which share has another version.

**Test.** `test_the_text_from_before_a_confirmed_edit_that_kept_its_date_is_not_planned` in `tests/archive/test_repair_plans.py`.

**Cost.** A person must confirm such a repair.

**Failed attempts.** `scan_path` was made to rehash a file that looks corrupted if an overlapping share had since gone from the same content to another
of its size and date. That made the four cases pass, and plain rot was still repaired. It was not merged, because the wider tests did not finish in time,
so it remains the fix to try. It has three conditions:

- The request's review has approved only the earlier content, so the file must be exempted, except in a home that has excluded something.
- The other share must still have its earlier link. Otherwise rot that it has always given out would be taken for an edit.
- If the edit has rotted in the meantime, the share is refused.
