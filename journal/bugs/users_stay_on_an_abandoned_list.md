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

**Cost.** Such a user keeps the abandoned list until it is three hours old, and for longer if its clock is hours behind.

**Failed attempts.** The first form of the rule was applied only to a list that arrived, and only for three hours. A user
went back to the abandoned list after a longer absence, or from the reserve after a restart, and that list could keep its
replacement off the disk (`tests/directory/test_abandoned_lists.py`).

The second form did not ask whether the list in use was old. A hostile authority and one whose clock was ahead could sign a
list with a future date. If it was kept secret and served just under three hours before that date, it displaced a fresh list
for some minutes, however old its contents were. The same file tests that.
