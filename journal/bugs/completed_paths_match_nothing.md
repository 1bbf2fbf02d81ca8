# Paths that a shell had completed matched nothing

**Found by.** The independent review of a58953ad.

**How it showed.** `remove Letters/` was refused. `verify Letters --only Letters/a` planned nothing, and advised naming the
file with `--only`.

**Cause.** Both compared the text with names only.

**Fix.** A name may end in a slash, and have its accents written either way. With one collection, `--only` also takes a
file's path. If it matches no damaged file, the plan says so.

**Test.** `tests/cli/test_completed_paths.py`.

**Cost.** None.

**Failed attempts.** None.
