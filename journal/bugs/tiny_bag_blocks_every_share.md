# A bag of 3 kB stopped all sharing

**How it showed.** A stranger's bag declared `bz2` as its text encoding. `bag` never ended, and a daemon that was asked to
share the download shared nothing else, even after a restart.

**Cause.** The `bagit` library accepts any of Python's codecs, and puts no limit on the files that it parses.

**Fix.** A bag's tag files are checked before the library sees them (`archive/bags.py`). The encoding must be a character
set, lines are bounded, and the lists cannot be much longer than the bag's own files explain, or lead out of the bag.

**Test.** `test_a_bag_that_would_be_costly_to_parse_never_reaches_the_library`.

**Cost.** Validation lists the bag's files and reads its lists once more. A `bag-info.txt` of more than 4 MiB is refused.

**Failed attempts.** None. Python's own notion of a text encoding was rejected, because it includes `punycode`, whose time
grows with the square of its input.
