# A hidden seeder's last hop can be its own guard or middle

**Found by.** An independent checker of the promises.

**How it showed.** P69 says that no two hops of a circuit share a relay, a family or a subnet. In every storm, some of a hidden
seeder's circuits ended at its own guard or middle. It may likewise share a family or a subnet with one. By calculation, the chance is
those two relays' share of the weight with which last hops are drawn, unless the downloader aims for it. A guard that is also the last
hop knows the seeder's address and the downloader's middle. It is still not next to the downloader, whose guard is on the other side, so the
fifth promise holds.

**Cause.** The downloader chooses the last hop without knowing the seeder's relays, and the protocol requires the seeder to go there
as it would to any other relay.

**Fix.** Open, because no fix is safe for the guard. A seeder that refused such a hop would tell a downloader who names each relay in turn which
ones are its guards. One that moved to another lane would tell the same, since each lane has its own lasting delay, and one would be missing. A downloader that
runs no relay can measure that. Any rule that keeps P69 must treat the guard differently from other relays in this way. Finding a guard
is the first step of the attacks that hidden seeding exists to stop.

The argument is weaker for the middle, which a hostile last hop sees anyway. Avoiding only the middle would show it to peers who run no
relay too, and would still not keep P69.

**Test.** `test_a_hidden_seeder_s_circuits_cross_three_different_relays` is the strict expected failure.
`test_a_seeder_goes_to_its_own_guard_or_middle_as_to_any_other_rendezvous_point` holds the rule that it conflicts with.

**Cost.** None.

**Failed attempts.** None was written, for the reason above.
