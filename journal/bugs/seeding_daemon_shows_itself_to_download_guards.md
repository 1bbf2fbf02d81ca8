# A user who only seeded contacted relays on the download side

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `seeding_daemon_shows_itself_to_download_guards`, an archivist started the daemon and then shared
a folder. One relay saw her address, and that of a reader who never seeded. Reading the code showed that `doctor` did
the same.

**Cause.** An idle daemon kept its list fresh through `download` guards, before anybody knew which side it would use.
`doctor` always behaved as a downloader.

**Fix.** A user contacts nobody on a side that it does not use. An idle daemon fetches its first list from the
directories, and then contacts nobody until it has work, when it asks all its guards for a newer list. `doctor` uses the
side that the home used last. At first it preferred any saved `download` guards, which every daemon of an earlier
release has, even if it only seeds. In a home with no guards, it contacts only the directories, and says that it has not
tested circuits.

**Test.** `test_an_idle_daemon_contacts_nobody_and_then_only_the_side_that_it_uses` in `tests/client/test_client.py`,
the two tests of the side last used there, and the first test of `doctor` in `tests/cli/test_alone.py`.

**Cost.** An idle daemon's list grows old, so its first work starts as it would after a restart. It also learns of
neither an outage nor advice to upgrade until then.

**Failed attempts.** None.
