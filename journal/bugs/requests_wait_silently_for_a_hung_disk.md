# Commands and Python's calls waited silently for a hung disk

**Found by.** Independent testers of earlier fixes.

**How it showed.** `list`, `files` and a request whose own folder hung printed nothing until they were interrupted. Python's calls ignored their patience.

**Cause.** Nothing told a job that hangs from one that is long, so both counted as local work.

**Fix.** [The watchdog](../hung-disks.md) tells them apart. A query that changes nothing fails after 20 s, and names the path. A request that changes
something waits, and its command says for which disk. `list` names such disks, and does not wait for the home's. A hang counts against Python's patience.

A tester then found commands that hung in their own process, while they checked their arguments. A command that is still running after 10 s now asks
each disk that it names, on a thread of its own, and names one that does not answer in 10 s more (`cli/named_paths.py`, `tests/cli/test_named_paths.py`).

A Python call with patience asks the disks of its folders before it makes its request, so giving up leaves nothing that could go ahead
(`client/hung_disks.py`, `test_a_call_whose_own_folder_hangs_gives_up_and_asks_for_nothing`).

It still waited if the disk hung only after that answer, or if the request withdrew something. Now that a request [can be stopped](interrupted_python_publish_goes_ahead.md)
before its commit, patience applies there too, and the withdrawal stands (`test_a_call_gives_up_on_a_disk_that_hangs_after_its_first_answer`).

**Open.** Unverified chunks renew the patience without limit: until a piece is whole, they look like a slow line's.

**Test.** `tests/host/test_watchdog.py`, and `test_a_download_says_that_its_disk_hangs_and_its_files_are_not_awaited_for_ever`.

**Cost.** `files` and the page's previews fail on a disk that takes over 15 s to spin up, and must be repeated.

**Failed attempts.** One timeout for everything reported failure for requests that went ahead.
