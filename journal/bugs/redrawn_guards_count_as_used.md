# After an outage of most relays, a home could never again download from a public seeder

**Found by.** The storm over whole machines, seed 64000, on 98ced18d and an overloaded machine.

**How it showed.** Every `seed` relay was restarted at once. A download in a home that also shared then waited for the remaining
ten minutes, saying that the home had seeded through them all. One of the seven had had no packet from it for the first two of
those minutes.

**Cause.** When the listed capacity doubles, each guard is drawn again, in a small network mostly from among the others. One that
had been replaced earlier in the same pass, or whose term had just ended, lost its mark as unused. Downloads then avoided it, and
seeding no longer kept it free.

**Fix.** A guard that is drawn again is as unused as it was in its last term.

**Test.** `test_a_guard_that_is_drawn_again_does_not_count_as_used` in `tests/onion/test_seed_guards.py`.

**Cost.** None.

**Failed attempts.** None. Our first guesses were a guard drawn on a full disk, and a stale copy of the record in the second
command. The home's saved rows ruled both out.
