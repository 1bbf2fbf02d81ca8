# Only a reminder protected the sole copy of a catalogue's key

**Found by.** A review of release 0.3.0.

**How it showed.** By reading. An archivist who published in the page, and closed it while the files were read, never saw the reminder.

**Cause.** The key was made by the first publication, so it could be backed up only afterwards.

**Fix.** The page's first publication asks for a folder, makes the key and copies it there, and only then publishes. A box declines that, and the
reminder then stays. A first publication at a terminal asks the same, and takes `no`. It goes on after 45 s without an answer,
since a script may have a terminal. A script is still only reminded: refusing its first publication would break every one that follows the guide, where
`catalogue backup` comes next.

**Test.** `tests/cli/test_first_backup.py`.

**Cost.** One more step in a first publication.

**Not built.** Saving the key as a browser's download. That is on the same disk, and may be in a folder that is shared.
