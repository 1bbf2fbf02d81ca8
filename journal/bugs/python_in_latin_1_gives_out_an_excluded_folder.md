# A Python program in a Latin-1 locale gave out an excluded folder

**Found by.** A review of release 0.3.0.

**How it showed.** The command had excluded `privé`. A program read that name as `privÃ©`, which matched no pattern, and shared it.
Any collection with an accent in a name got another link than the command gives.

**Cause.** The commands restart Python in UTF-8 mode. A library cannot, and `lanternfish.api` never looked at the encoding.

**Fix.** `Lanternfish` refuses to start unless Python reads file names as UTF-8, and says how to make it.

**Test.** `test_a_program_that_would_misread_names_is_refused_before_it_touches_its_home` in `tests/cli/test_refusals.py`.

**Cost.** A program in such a locale needs `PYTHONUTF8=1`, even if all its names are ASCII.

**Not built.** Converting names wherever they meet the disk. The home's records and the caller's own paths would need it too, and one
forgotten place would leak again.
