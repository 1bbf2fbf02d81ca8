# A `rekey` that failed could not be repeated

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `interrupted_rekey_cannot_be_repeated`, a full disk left an empty key file, which was then
refused. Separately, a looping symbolic link as the file gave a traceback.

**Cause.** The file was created under its final name before it was written, and `Path.resolve` raises RuntimeError on a
loop.

**Fix.** The key is written and synced under another name, and then renamed. Paths are resolved with `os.path.realpath`.

**Test.** `test_a_first_rekey_that_found_the_disk_full_can_be_repeated` and
`test_a_looping_symbolic_link_is_refused` in `tests/library/test_keys.py`.

**Cost.** A crash can leave a private draft of the key beside the file. The home notes that folder first, and the next `rekey`
erases the draft, whichever file it is given (K23, `test_rekey_erases_the_draft_of_the_master_key_that_a_crash_has_left`).

**Failed attempts.** None.
