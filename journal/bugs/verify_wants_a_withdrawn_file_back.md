# `verify` asked for a withdrawn and destroyed file to be restored

**Found by.** The independent review of a58953ad.

**How it showed.** A person excluded a file, deleted it and published again. Every later check called it missing.

**Cause.** Removals were learnt from a new link, and an excluded file's removal changes none.

**Fix.** A link accepts the deletion of an excluded file if the request says that a person reads its notice (`unattended` is false), as
those from a terminal and the page do, or names the file with `--add`. The notice names the file, and the next check logs it. The file
must have gone before the request. After a script's link the check still fails, and says that the file had been excluded.

**Test.** `test_a_withdrawn_file_is_missed_until_a_person_publishes_its_removal` and the two after it in `tests/client/test_baselines.py`.

**A lost master.** That also accepted the loss of a file which had been withdrawn months before, and kept. The inventory now notes when a link first left each
file out, and a person's link accepts a deletion only if its folder's date is within an hour of that. Later the check fails, as it does after a script's link
(`test_nobody_accepts_unasked_the_loss_of_a_withdrawn_file_that_had_been_kept`). The hour is a guess. Within it, a loss and this bug's own scene are the same
steps on the same files, so one of the two must get the wrong answer.

**Cost.** If a master is lost within that hour, only the link's notice and the next check's list of accepted changes name it.
A script that runs in a terminal counts as a person. Nothing else is accepted in this way: no edit, and no file that is not excluded.

**Failed attempts.** Always requiring `--accept` was built, and called a collection damaged after its owner had followed the guide.
Dropping the entry at any publication would let a nightly script hide a loss. A question would stop a publication over a file that is not in it.
