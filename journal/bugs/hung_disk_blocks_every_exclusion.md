# A hung disk blocked every exclusion in the home

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `hung_disk_blocks_every_exclusion`, `share --exclude` never returned, and the private file stayed
available.

**Cause.** Every request looked at every excluded file, and at every shared path, in the home.

**Fix.** A request reads only its own paths, and the places to which they led before. Also, a request that is refused,
for a question or for a fault such as a bad name or an unplugged collection, still commits its exclusions if they withdraw
a file, and says so.

**Test.** `test_an_exclusion_touches_no_other_path` and `test_a_refused_request_still_withdraws_its_file` in
`tests/client/test_withdrawing.py`.

**Cost.** Exclusions follow a moved folder only if the request names it by its old path. Under its new path, all its
files are asked about instead. An exclusion that would break a bag now stops the bag's link, where it used to change
nothing.

**Failed attempts.** None.
