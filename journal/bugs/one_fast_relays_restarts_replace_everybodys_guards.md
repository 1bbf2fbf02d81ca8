# One fast relay's restarts replaced everybody's guards

**Found by.** A tester of the core.

**How it showed.** One relay had over half of the seed side's capacity. Each time that it left the list and returned, as it would daily with `--hours`, every seeder drew all its guards and lanes again. After four
returns, an idle seeder had shown its address to 11 of 17 relays.

**Cause.** A guard was drawn again when its side had twice the lowest capacity that it had had since the draw, so a mere return counted as growth.

**Fix.** Only the capacity at the draw counts. A guard that was drawn while most of the capacity was away is still drawn again, once.

**Test.** `test_a_relay_with_most_of_the_capacity_may_leave_every_night`.

**Cost.** If the fast relays die and return under new keys, a slow guard that the user had fairly drawn before then keeps its term. A home that noted a dip under an earlier release may draw once more.
