# A restored home serves a file that was excluded from a share after the backup

**How it showed.** A folder was shared, the home was backed up, and a file was excluded. Once the backup had been
restored, the daemon served the first link again, with that file.

**Cause.** Exclusions are recorded only in the home.

**Fix.** Open, unless the exclusion came with a new edition and the home's publication is running, which
[is detected](restored_home_signs_over_newer_edition.md). Otherwise the restored home, the folder and the network are
exactly as they would be had nothing been excluded, so the daemon cannot tell. A fix needs a record outside the home.
Shared folders are never written to, and may be read-only, and relays keep nothing for longer than hours.

**Test.** `test_a_restored_home_without_a_catalogue_does_not_serve_what_it_had_excluded` in
`tests/client/test_other_editions.py`, a strict expected failure.

**Cost.** None.

**Failed attempts.** None.
