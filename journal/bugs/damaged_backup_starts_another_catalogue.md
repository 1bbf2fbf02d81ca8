# A damaged backup of the key began another catalogue

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `damaged_backup_starts_another_catalogue`, `rekey` accepted a key with one wrong digit, and then
refused the sound copy.

**Cause.** Any 32 bytes are a valid key, and nothing checked them.

**Fix.** A backup, and the file that `rekey` writes, have the key's fingerprint on a second line. `rekey` checks the key
against that line, or else against the fingerprint in a backup's name, and also against the home's own edition. A
key with none of these must be that of a catalogue which the home follows.

**Test.** `test_a_rotten_key_does_not_begin_another_catalogue` and
`test_a_key_without_a_fingerprint_is_checked_against_the_catalogues_that_the_home_follows` in `tests/library/test_keys.py`.

**Cost.** An earlier release reads a new key file only once its second line is deleted. On a new computer, an old key file
under another name is accepted only once the home follows its catalogue.

**Failed attempts.** None.
