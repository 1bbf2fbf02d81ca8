# An exclusion was dropped because its request was refused

**Found by.** A tester of mirrors and takedowns.

**How it showed.** While an edition was being read, `catalogue publish --keep --exclude FILE` was refused, and the edition went
out with the file. The same happened to the exclusion of any new file in a command that was refused for another reason: the next
script gave it out.

**Cause.** A refused request kept only the patterns that matched a file which had been given out already. To find them it
interpreted the whole request again, and so met the same refusal. A command that was refused before it reached the daemon did not
even try.

**Fix.** After any refusal, `library/restrictions.py` judges each pattern alone against the folders, including those of a pending
edition, and commits the valid ones. The refusal says so. Leaving out a folder, and `--no-hidden`, reach a pending edition too.

**Test.** `test_a_restriction_during_a_publication_applies_to_it` and
`test_a_refused_requests_exclusion_of_a_new_file_holds_for_the_next_script` in `tests/client/test_restrictions.py`.

**Cost.** A pending edition reads its folders again, from the cache of hashes. If it was to lift an exclusion or add hidden files
there, it is refused. A first exclusion that meets a question lists the request's new files too, since its repetition would.

**Failed attempts.** None.
