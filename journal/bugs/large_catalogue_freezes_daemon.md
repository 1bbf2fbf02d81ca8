# With a large catalogue, every commit froze the daemon

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `large_catalogue_freezes_daemon`, one change of a setting silenced a daemon with 8,000 collections
for 20 to 60 s.

**Cause.** Working out one path's exclusions scanned every other path, and that was done for each path on the event
loop.

**Fix.** The table of paths has an index of the paths above and inside each one. Two more causes appeared once that was
gone. Each collection's events made the publication list all its links again, so it now keeps them. And thousands of seeds
were started in one turn of the event loop, so now at most eight are opened at a time.

**Test.** `test_finding_related_paths_does_not_scan_the_others` in `tests/library/test_links.py`.

**Cost.** The index takes a little memory for each path.

**Failed attempts.** With the index alone, the daemon was still silent for 66 s on a busy machine, and with the kept links
for 20 s.
