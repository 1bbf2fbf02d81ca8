# One authority could give a newcomer a list that was a month old

**Found by.** The independent review of e2e0ed49.

**How it showed.** While the two honest authorities were busy, a newcomer drew its guards from a hostile authority's old
list, and went on using it for an hour.

**Cause.** A stale first list was used as soon as the other requests had timed out.

**Fix.** A first list whose date is more than three hours from the local clock, either way, is neither used nor stored
until a majority of the authorities have answered with nothing newer. The newcomer keeps asking, and says why it waits.

**Test.** `test_one_authority_cannot_give_a_newcomer_an_ancient_list`.

**Cost.** A newcomer cannot join while a majority of the authorities is down, if the list is over three hours old or the
newcomer's clock is that far out.
