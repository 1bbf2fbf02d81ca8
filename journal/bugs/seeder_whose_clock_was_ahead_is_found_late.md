# A seeder whose clock was once ahead is found late after a restart

**How it showed.** In the storm over whole machines (seed 39005, at 1d790938), a download stayed with slow seeders for over
320 s after the honest one had restarted and said `sharing`. That seeder had earlier started with its clock a year ahead. In
the simulator, that history took two seeds of thirteen past the bound of 120 s. Without it, the worst of 105 took 52 s.

**Cause.** This is inferred from the code and from that comparison. A descriptor's version comes from the seeder's wall
clock (`rendezvous/descriptors.py`). The descriptor from the wrong clock names dead introduction points, but outranks every
later one. A download forgets it only after four failed invitations, which are far apart while other peers deliver.

**Fix.** Open. The version should be a saved counter, or a download should try every distinct descriptor of a failed peer.

**Test.** `test_a_restarted_seeder_is_soon_found_although_its_clock_was_once_ahead`, an expected failure with a control.

**Failed attempts.** None yet.
