# A home's own mirror went on serving a file that the home had excluded

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `own_mirror_serves_excluded_file`, the share was removed before the exclusion, and the mirror of a
partner's catalogue kept serving the same link.

**Cause.** Shares, downloads and mirrors each had their own check. The mirror's went by link, and knew only links that
were still on record when the file was excluded.

**Fix.** Each shared path remembers the names and content that it has given out, even after its share is removed. An
exclusion withdraws that content from the whole home, and shares, downloads and mirrors all ask
`LibrarySnapshot.find_withdrawn_file` before they seed. Content is spared only if it is empty, or if the same request
goes on giving it out under its old name. Only a lifted exclusion or a confirmation by code ends a withdrawal.

**Test.** `tests/client/test_withdrawing.py`.

**Cost.** Another collection that happens to have the same bytes, such as a licence, stops too, until it is confirmed.
The library keeps the names of a removed share's files, and 24 bytes for each file's content. A share that an earlier
release removed has left no such record, so only its exact links are recognised.

**Failed attempts.** None.
