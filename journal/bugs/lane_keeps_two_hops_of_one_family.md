# A hidden seeder kept a lane whose guard and middle had become one family

**Found by.** An independent tester of the network's core.

**How it showed.** A volunteer who ran several relays added `--family` later. Every hidden seeder that had paired two of them went
on building that lane's circuits through both, also after a restart. One operator thus saw the seeder's address and its rendezvous
points, for the guard's whole term. The same happened when a relay moved into the other's subnet.

**Cause.** The two relays were compared only when the middle was drawn.

**Fix.** They are compared for every list, and a middle that is related to its guard counts as delisted. The lane is not used for
new circuits, and gets a new middle after a day, or at once if fewer than three lanes are left. An introduction circuit
on that lane is rebuilt, since it could otherwise last for weeks.

**Test.** `test_a_lane_whose_relays_become_related_is_not_used_and_later_gets_a_new_middle` in
`tests/directory/client/test_lanes.py`, and `test_an_introduction_circuit_leaves_a_lane_whose_relays_have_become_one_family`.

**Cost.** A guard or middle that moves into the other's subnet can cause a new draw, within the same allowance as one that leaves
the list. Other open circuits keep their paths until they close. So does one whose last hop becomes related, because a last hop
could otherwise change its family to find the guard. No format changed.

**Failed attempts.** None.
