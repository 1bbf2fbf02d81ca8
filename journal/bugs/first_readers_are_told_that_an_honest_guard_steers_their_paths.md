# Readers were warned of guards that only lacked the newest list

**Found by.** A tester of networks with the real periods.

**How it showed.** In the first minute of a network's first list, readers were told that an entry relay "may be overloaded, or trying to steer your paths".

**Cause.** A newcomer has a list as soon as it is signed, but a relay heard of it only with its next probe. Until then it refused every next hop as unlisted, and
the reader counted that against it.

**Fix.** A new list brings the probes forward, so relays have it within seconds. For 75 s after its own list has changed, a user leaves "not listed" out of the record from which it warns.
The guard still gets fewer circuits for it, so a liar steers no more than before.

**Test.** `test_a_guard_without_the_next_hops_gets_fewer_circuits_but_is_accused_only_after_a_changeover`.

**Cost.** A guard that steers only with that excuse, and only in those 75 s, loses its circuits without being named.

**Not built.** A relay could fetch a list whenever a circuit names an unknown relay. Any stranger could then make every relay call on the directories.
