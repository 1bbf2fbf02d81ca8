# The new gate forgot an exclusion after an upgrade or a restore

**Found by.** An independent tester of the gate.

**How it showed.** A gateway served a file that had been excluded from a listed download. Release 0.2.0 did not.

**Cause.** The gate was given only the real paths of a download, which a finished one does not work out after a start. Such a home
has no record of the excluded files either.

**Fix.** It is also given the path at which the download was saved.

**Test.** `test_an_exclusion_from_a_listed_download_needs_no_record_of_its_files` in `tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
