# `--update` of a renamed collection was refused, and so was the refusal's advice

**Found by.** A tester of restores and upgrades.

**How it showed.** In a folder with several downloads, `get --update` asked which to replace, and suggested an unrelated one. `--replace` with the old
name was refused too.

**Cause.** An edition with a new name replaces nothing, so the request fell back on the folder's only download.

**Fix.** If the catalogue says that the link follows a download there under a new name, it is saved beside it. The refusal no longer suggests a name.

**Test.** `test_an_update_saves_a_renamed_collection_beside_the_others` in `tests/client/test_guessed_updates.py`.

**Cost.** None.

**Failed attempts.** None.
