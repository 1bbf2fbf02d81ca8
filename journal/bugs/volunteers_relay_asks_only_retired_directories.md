# A reader's own relay asked only directories that had been retired

**Found by.** A tester of upkeep.

**How it showed.** After all three directories had been replaced, a reader from before could still download. Its relay said for good that no directory answers.

**Cause.** The relay's empty home was given the file with which the reader had joined. Only the reader's saved list led from that to the present directories.
`network invite` passed on the same old file. A relay that had been switched off through all the replacements also had nobody left to ask.

**Fix.** A home hands on the directories to which its list has led (`present_network`). A relay whose list is over three hours old, and to which no directory answers,
asks three relays of that list.

**Test.** `tests/directory/test_replaced_directories.py`.

**Cost.** None. An invitation that is made after a replacement has the new set's fingerprint.
