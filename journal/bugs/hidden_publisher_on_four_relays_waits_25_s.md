# A hidden publisher on four healthy relays waited 25 s

**Found by.** An independent tester of [the publisher's quorum](publisher_signs_over_an_edition_on_one_relays_word.md), which caused it.

**How it showed.** Each publication took about 30 s instead of 7, and said that too few relays had answered.

**Cause.** It wanted three of four replicas, but no path of a hidden seeder ends at its lane's guard or middle.

**Fix.** A lookup does not wait for relays that none of its lanes can ask.

**Test.** `test_a_hidden_publisher_on_four_relays_does_not_wait_for_those_that_it_cannot_ask` in `tests/client/test_restarted_ring.py`.

**Cost.** Such a publisher hears only two replicas, or one in a network of three.

**Failed attempts.** None.
