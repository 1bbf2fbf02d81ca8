# Trouble at two directories made seeders replace their guards

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `sim_directory_outage_replaces_guards`, two directories were offline for twelve hours. In
`sim_wiped_directories_cut_every_rating`, two lost their disks. Each time the listed capacity collapsed and recovered,
and users draw new guards when it doubles.

**Cause.** An offline authority counted each packet train that never arrived as a slow relay. A wiped one capped every
relay at the rating of a relay that nobody has tested.

**Fix.** An empty packet train counts only if something arrived from some node meanwhile. Until its first vote, an
authority raises its own ratings to those of the list, which covers an old disk as well as an empty one.

**Test.** `test_authorities_that_are_offline_do_not_blame_the_relays_for_their_bandwidth_tests` and
`test_authorities_that_lose_their_ratings_start_from_the_list` in `tests/directory/test_keeping_guards.py`.

**Cost.** A restart makes an authority forget that it rated a relay below the list, until it measures that relay again.

**Failed attempts.** Never lowering a listed capacity without a test download was dropped, since a relay that
was first listed as a founder would have kept an untested rating.
