# Typed accents matched no file whose name a Mac had written

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** `--only`, a link's path and the search in the API's `files` found no such file.

**Cause.** Names were compared by code point.

**Fix.** Both sides are composed first. A manifest cannot have two names that differ only in that.

**Test.** `tests/client/test_named_files.py`.

**Cost.** Opening an absent file by name reads the whole list of files.

**Failed attempts.** None.
