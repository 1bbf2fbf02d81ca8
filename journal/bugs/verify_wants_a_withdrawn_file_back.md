# `verify` asked for a withdrawn and destroyed file to be restored

**Found by.** The independent review of a58953ad.

**How it showed.** A person excluded a file, deleted it and published again. Every later check called it missing.

**Cause.** Removals were learnt from a new link, and an excluded file's removal changes none.

**Fix.** A link accepts the deletion of an excluded file if the request says that a person reads its notice (`unattended` is false), as
those from a terminal and the page do, or names the file with `--add`. The notice names the file, and the next check logs it. The file
must have gone before the request. After a script's link the check still fails, and says that the file had been excluded.

**Test.** `test_a_withdrawn_file_is_missed_until_a_person_publishes_its_removal` and the two after it in `tests/client/test_baselines.py`.

**Cost.** If a withdrawn master is lost, and its owner publishes in person before any check, only that notice and the check's log report it.
A script that runs in a terminal counts as a person. Nothing else is accepted in this way: no edit, and no file that is not excluded.

**Failed attempts.** Always requiring `--accept` was built, and called a collection damaged after its owner had followed the guide.
Dropping the entry at any publication would let a nightly script hide a loss. A question would stop a publication over a file that is not in it.
