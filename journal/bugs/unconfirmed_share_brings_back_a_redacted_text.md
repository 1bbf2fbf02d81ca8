# After an unconfirmed share, a repair undoes a confirmed redaction that kept its size and date

**Found by.** A developer, by reading. A reviewer then showed it in a test, but not on real processes.

**How it showed.** A folder was shared, and so was its subfolder or its parent. A name in a file was overwritten in place, and the owner confirmed that
edit for the other share. The folder was then shared again without a confirmation. Once the file had rotted, a plain `verify` set out to fetch the
unredacted text. So did `verify --repair` once the file had been lost.

**Cause.** With no daemon and no terminal, a share [takes such an edit for rot, and keeps its old link](replaced_file_of_same_size_and_date_keeps_old_link.md).
Issuing that link again gives it the highest serial number, so it outdates the link that has the edit.

**Fix.** Open. `touch` an edited file before sharing it.

**Test.** Two cases of `test_an_unconfirmed_share_does_not_bring_back_the_text_from_before_a_confirmed_edit` are strict expected failures, for each kind of overlap.

**Cost.** None.

**Failed attempts.** Not attempted, for lack of time.
