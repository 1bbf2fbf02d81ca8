# A home could confirm that it had held a download that was long deleted (K9)

**Found by.** A review of the open bugs.

**How it showed.** `hashes` kept the size, date, hash and a checksum of the name of every file ever downloaded.

**Cause.** The fingerprints that recognise rot in a moved download were never erased.

**Fix.** They are kept only under a link that the home lists anyway: a download of its daemon, or a mirrored catalogue. `remove`
and an update erase them with the index, and a daemon's start completes that. A `get` without a daemon writes none, since nothing
need run after its files are deleted. The first command erases those of earlier releases.

**Test.** `test_a_home_forgets_the_files_of_a_removed_transfer` in `tests/client/test_moved_downloads.py`, and the two tests after
it.

**Cost.** Rot in an unlisted download that was moved without its `.lanternfish` is no longer recognised. The index is rebuilt
after a removal. A mirror writes one small file for each copy.

A tester's `moved_downloads_rot_is_given_out_again` shows the first of these costs.

**Failed attempts.** None was built. Keying the fingerprints by each file's date was rejected, since a date can be guessed.
Erasing them once the files have gone would need the download's path in the home, and a process that runs.
