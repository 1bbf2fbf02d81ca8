# A waiting command succeeded with an earlier request's result, once its home had been restored

**Found by.** An independent tester of the clients.

**How it showed.** A `get` and a `share` were waiting for a daemon, whose home was restored from a backup. When the daemon came back, both
exited with 0. The `get` lacked files that would never be fetched, and the `share` printed the old link.

**Cause.** A command follows its transfer by id and round. The daemon noticed a later round, but not an earlier one.

**Fix.** A round is [drawn at random](../requests-in-order.md), and `follow` ends with an error unless the transfer knows that very round.

**Test.** `test_a_follower_is_not_given_an_earlier_result_by_a_restored_home` and
`test_nor_is_it_given_the_result_of_another_request_that_reached_its_round`.

**Cost.** `round` no longer counts requests.

**Failed attempts.** Refusing only a round that the transfer had not reached missed a restored transfer that other requests had brought up to it.
