# A daemon with many downloads in one folder answered nothing after a restart

**Found by.** A tester who used the product as a reader with a large folder of downloads.

**How it showed.** With 1,200 saved downloads and 300 to fetch, the daemon said `ready`, and then answered no request for 22 to 270 s.

**Cause.** At a start, every download looked at its destination at once, each on a thread of its own. For an unfinished one, that read
every record in the folder. The threads then fought for the interpreter's lock, and the event loop seldom got it.

**Fix.** Downloads read their ledgers 64 at a time, unless they are started or shown. One search of a folder serves all of its downloads.

**Test.** `tests/client/test_many_downloads.py`, and `test_a_download_is_found_without_reading_its_neighbours_again` in
`tests/store/test_many_files.py`. `python -m lab.benchmarks.holdings downloads` times it.

**Cost.** None in any format. A download that is neither running nor shown notices a little later that another edition has replaced it.

**Failed attempts.** Leaving out the search for downloads that had not begun. A restored home then went on listing one that had been replaced.
