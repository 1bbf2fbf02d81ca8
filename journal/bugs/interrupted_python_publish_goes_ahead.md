# An interrupted Python `share` or `publish` gave the folder out all the same

**Found by.** A tester of the shared node, on real processes.

**How it showed.** A Ctrl-C while the folder was being listed raised `KeyboardInterrupt`. The folder was then served until the program
ended, and an edition was signed.

**Cause.** The job that lists also stores the request, and nothing could stop it. The call had gone by then, so nothing removed the
transfer. The same mistake had a second form: an interrupted request for a folder that the program shared already was carried out, because
that transfer had to stay.

**Fix.** The job stops when it is abandoned, and asks once more inside its transaction. If the cancellation falls within the commit, its
result reaches the program's calls, which remove the transfer. A transfer that must stay drops its pending request.

**Test.** The two tests `test_an_interrupted_call_gives_out_nothing…` in `tests/daemon/test_stopped_requests.py`.

**Cost.** None.

**Failed attempts.** None.
