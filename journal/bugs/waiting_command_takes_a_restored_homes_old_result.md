# A waiting command succeeded with an earlier request's result, once its home had been restored

**Found by.** An independent tester of the clients.

**How it showed.** A `get` and a `share` were waiting for a daemon, whose home was restored from a backup. When the daemon came back, both
exited with 0. The `get` lacked files that would never be fetched, and the `share` printed the old link.

**Cause.** A command follows its transfer by id and round. The daemon noticed a later round, but not an earlier one.

**Fix.** `follow` ends with an error if the transfer has not reached the follower's round.

**Open.** Rounds are only counted, so this does not notice a
restored transfer that other requests bring up to that round before the command has connected again, which it tries to do every 0.4 s.

**Test.** `test_a_follower_is_not_given_an_earlier_result_by_a_restored_home`.
`test_nor_is_it_given_the_result_of_another_request_that_reached_its_round` is the strict expected failure.

**Cost.** None.

**Failed attempts.** A repeated request raised the round by a random step, the transfer stored its earlier rounds, and `follow` refused any other round. The
seven tests of `test_overtaking.py` passed, the expected failure among them. It was not kept. The API promises that `round` counts requests, the stored
list grows without a bound, and a round that is raised elsewhere, as by `resume`, drops out of the list, so that its follower would be refused wrongly.
A random name for each request, beside its round, is left to try.
