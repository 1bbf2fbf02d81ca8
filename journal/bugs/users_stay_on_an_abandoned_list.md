# Users stayed on an old list after the whole network was restored

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, every authority and relay came back with a disk that was six hours old, or with only
its key, as when one machine hosts a small network. The network signed new lists, but its users refused them until the
counter had passed its earlier value. That takes as long as the backup is old.

**Cause.** [Ordering lists by a counter](two_fast_clocks_stop_lists_for_a_year.md) caused this. Authorities learn a higher
counter back from any relay, but nobody asks a user.

**Fix.** A list that is dated three hours after another and all its predecessors cannot be one of those predecessors. A
user prefers that list, whatever the counters say, if the other is three hours old by its own clock too, and unless the
new date is hours ahead of that clock. Relays and authorities go by the counter alone, as before.

**Test.** `test_a_user_follows_a_network_whose_authorities_and_relays_were_all_restored`, and the test after it.

**Cost.** By that rule alone, a user keeps the abandoned list until it is three hours old, and for longer if its clock is hours behind.

**Failed attempts.** The first form of the rule was applied only to a list that arrived, and only for three hours. A user
went back to the abandoned list after a longer absence, or from the reserve after a restart, and that list could keep its
replacement off the disk (`tests/directory/test_abandoned_lists.py`).

The second form did not ask whether the list in use was old. A hostile authority and one whose clock was ahead could sign a
list with a future date. If it was kept secret and served just under three hours before that date, it displaced a fresh list
for some minutes, however old its contents were. The same file tests that.

## The three hours

**Fix.** If every authority votes, and each has the relays' word that nothing is newer, the merge raises the counter to the
serial. The first such list of a restored network therefore passes all that were lost. One hostile authority and one wrong
clock cannot raise it, and neither can wiped authorities that no relay has answered.

**Test.** `test_a_user_takes_the_first_lists_of_a_wholly_restored_network`. Its case with one authority down is the strict
expected failure. The tests of the rule by date now keep one authority down, since their scene no longer arises otherwise.

**Cost.** A header has one more, empty extension, and `counter` in `status` is about a Unix time. Authorities of 0.2.0 merge
the same lists, since the counter is raised only once all vote for that. If all authorities and three relays are restored, a
relay that returns later no longer brings back the sides that were first seen after the backup.

**Rejected unbuilt.** Letting users hand their list back would take the whole network to an old list whenever one returned.
Raising the counter on a majority's vote would let a hostile authority and one fast clock sign a list that outranks all
others for months, and keep it secret.

A majority could safely raise the counter only by a bounded step. With a step of *k* periods for each list, a withheld list outranks the genuine
ones for *k* periods, and a backup that is six hours old takes 36/*k* periods to pass. The two are equal at an hour each. That trades a rollback after two
faults for a shorter wait after the loss of every node, and authorities of 0.2.0 would merge other lists, so it was not built either.
