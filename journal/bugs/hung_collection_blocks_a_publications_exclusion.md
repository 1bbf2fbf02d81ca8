# A hung disk under one collection blocked a publication's exclusion from another

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A request to publish with a new exclusion listed the folders of all its collections before it recorded
the exclusion. If one of their disks hung, the file stayed served. `share` with several paths did the same. Either command
also withdrew nothing if a path on its command line was missing, or if the last edition was still being read.

**Cause.** A request was checked, reviewed and committed as a whole, first by the command and then on one job queue.

**Fix.** The command and the daemon first commit each new exclusion that matches a file which the path has given out.
`library/first_withdrawal.py` finds those from the library alone, and withdraws their content unless another of the
request's links keeps it. The review then treats these exclusions as its own request's, so a first exclusion still asks
nothing.

The review still treats those exclusions as the home's first, which ask nothing. If the request was refused or killed before
its review, a repeat of it, however much later, at first had the same allowance, and gave out an edited copy of the withdrawn
file. A request that finds another's unreviewed exclusions now marks the home as having excluded
(`test_a_first_exclusion_whose_request_never_finished_counts_for_the_next_one`).

A program that passed `exclude_as_is` still had the allowance twice, because that is how a command's own request reaches the
daemon. A command now stores a random code with its exclusions, and sends it as its request's `confirm`. Only that request
has the allowance. A new field would have done the same, but earlier daemons would refuse it.
`test_an_unfinished_first_exclusion_also_counts_for_a_request_with_patterns_as_is` and
`test_a_refused_commands_first_exclusion_counts_for_a_program` fail without this.

**Test.** `test_a_publication_withdraws_a_file_before_it_reads_its_other_collections` and the tests of hung and missing
paths in `tests/client/test_withdrawing.py`.

**Cost.** A command with one good and one mistyped pattern now applies the good one, and says so.
While the disk hangs, no new link is issued, and a file is not yet withdrawn if it
was renamed since it was given out, or is named through a symbolic link that the home has not seen. A path's record has
two more optional fields. A first exclusion that is given to a daemon together with a `--confirm` may ask about new files.

**Failed attempts.** None.
