# A bag of 3 kB stopped all sharing

**Found by.** The independent review of e2e0ed49.

**How it showed.** A stranger's bag declared `bz2` as its text encoding. `bag` never ended, and a daemon that was asked to
share the download shared nothing else, even after a restart.

**Cause.** The `bagit` library accepts any of Python's codecs, and puts no limit on the files that it parses.

**Fix.** The encoding must be a character set, lines are bounded, and a list is read only as far as it names the bag's own
files (`archive/bag_format.py`). At first these checks ran before the library, which they have since replaced.

The first fix left a gap. The pattern that split `bag-info.txt` into tags for a catalogue took time that grew with the
square of a run of blank lines, and stopped every thread meanwhile: 2.6 s for 20,000, and so about two hours for a valid
bag with a million. It now matches one character at a time. The first fix also refused honest bags of more than a thousand
files whose lists had a blank line after each entry, or long URLs in `fetch.txt`. Neither counts against a bag now.

**Test.** `test_a_bag_that_would_be_costly_to_parse_never_reaches_the_library`,
`test_a_description_with_a_million_blank_lines_is_read` and `test_a_large_bag_may_have_blank_lines_and_long_urls`.

**Cost.** Validation lists the bag's files and reads its lists once more. A `bag-info.txt` of more than 4 MiB is refused,
as is a `bagit.txt` of more than 1 KiB.

**Failed attempts.** None. Python's own notion of a text encoding was rejected, because it includes `punycode`, whose time
grows with the square of its input.
