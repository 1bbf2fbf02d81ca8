# A seeder with one relay saw a reader's guard within hours

**Found by.** The author of [the comparison of downloaders' paths](../downloader-paths.md).

**How it showed.** In a model of 3,000 relays, one relay of 150 Mbit/s saw the guard of 77% of its seeder's readers within an hour.

**Cause.** Every circuit drew a new middle, and a seeder can provoke thousands of circuits an hour.

**Fix.** [Each collection has a limit on new middles](../downloader-paths.md#a-limit-on-new-middles). The same relay now sees 9% in an hour, and 29% in a day. Any choice of middles
leaves some chance.

**Test.** `tests/directory/client/test_middle_sets.py`.

**Cost.** A long download's later connections have about 220 ms more of round trip. A seeder may see that two downloads of one collection, by one process, have one reader.
