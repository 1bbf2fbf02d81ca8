# A gateway refuses the name that a router gives it

**Found by.** The independent review of a58953ad.

**How it showed.** `box.lan` got status 403.

**Cause.** The pattern of local names lacks `.lan`, `.home` and `.localdomain`.

**Fix.** It has those, and `.intranet`, `.private` and `.corp`, with or without a final dot. Errors outside the API are plain
text. A name under a public domain, such as `fritz.box`, still needs `--name`.

**Test.** `test_local_names_and_the_operators_are_answered_and_no_others` in `tests/daemon/test_gateway_server.py`.

**Cost.** None.

**Failed attempts.** None.
