# A mirror that started offline served a withdrawn file when its line returned

**Found by.** An independent tester who checked a record of clients' requests.

**How it showed.** The mirror had missed a takedown, and started 70 s before its line was back. Three of three readers got the excluded
file, although the publisher was online.

**Cause.** The minute in which it [catches up](restored_mirror_answers_before_it_catches_up.md) ran while no relay could be reached.

**Fix.** That minute begins anew whenever the node is offline.

**Test.** `test_a_mirror_that_starts_offline_catches_up_before_it_serves` in `tests/client/test_mirror_duties.py`.

**Cost.** A mirror that starts offline does not open or check its copies until it is online. The page and the gateway still read them.

**Failed attempts.** None.
