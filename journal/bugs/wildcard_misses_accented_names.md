# An exclusion with `?` or `[...]` gave out the files whose names have accents

**Found by.** An independent tester of the commands.

**How it showed.** `--exclude 'patient-?.txt'` was accepted, since it matched `patient-A.txt`, and a reader then downloaded
`patient-Ö.txt`. The same went for `M[üu]ller*`, for `Й` under a Cyrillic range, and for every Korean name under `???`.

**Cause.** Names and patterns were compared by their collision keys, which decompose accents and fold case. There, `ü` and
`ß` are two characters each, and `?` or a class matches only one. Folding also changed what `[!A-Z]` means.

**Fix.** A pattern with `?` or `[` is also tried on the composed name, both ignoring and heeding case. A match in any of
these spellings excludes the file. Stored exclusions are read in the same way, so a link that has such a file is no longer
served after the upgrade.

A second tester found two more differences from a shell. Composing splits a few letters, so the name is also tried as it is
on disk. And `[^1]` meant "`^` or `1`", which gave out exactly the wrong files. It is now also read as `[!1]`. The first reading
stays, since a stored exclusion must not shrink, so such a pattern leaves out more than a shell would.

**Test.** `test_so_does_a_negated_class_or_a_letter_that_composing_splits` and
`test_a_wildcard_matches_at_least_what_it_does_in_a_shell` in `tests/client/test_exclusions.py`.

**Cost.** Such patterns take up to four times as long to match. A folder whose link ends in that way must be shared again.

**Failed attempts.** None.
