# A download met a public seeder at a relay through which its home had been seeding

**Found by.** The storm over whole machines.

**How it showed.** In storms 50004 and 50005, one relay had both addresses. This is K10.

**Cause.** If the first relay that a download drew had failed lately, it drew again among all, including the guards that had seen
its address.

Two more cases remained after that was mended. In a network that listed no other `seed` relay, a download used a former guard once its share had ended. And an
emptied or restored home had forgotten which guards it had used.

**Fix.** No download uses a former guard. If the other relays are dead, or there are none, it waits and says so. So that there is one, seeding never takes the
network's last unused `seed` relay while another guard works, or has failed for less than a minute. A node that also downloads keeps it free until its other guards
are delisted. Each guard, and now each spare that is contacted, is also noted in a file beside the home (`runtime/former_guards.py`). A home that is a mount point can have
no such file, so it refuses to begin hidden seeding, and advises a folder inside the volume. That keeps the file on the volume, which may be encrypted. One that seeds hidden
already, or may not write beside itself, as under the shipped systemd unit, is still a new home once it has been emptied. So is any home whose whole volume is replaced.

**Test.** `test_a_download_waits_for_a_dead_relay_rather_than_meet_at_a_former_guard` and `test_a_download_never_meets_at_a_former_guard` in
`tests/onion/test_seed_guards.py`, and `tests/runtime/test_former_guards.py`.
What is still open is shown by the strict expected failure `test_a_home_that_is_a_mount_point_knows_its_former_guards_once_it_is_emptied`.

**Cost.** With two or three `seed` relays, a hidden seeder has one lane fewer, and is unreachable for a minute if the others fail. A home that has used every `seed`
relay cannot download from public seeders until another is listed. That includes homes that shared under release 0.2.0 in a network with three or fewer. The file
beside the home is in the clear, and outlasts it.

**Rejected.** The public seeder could come through a hop of its own, as a hidden one does. But that hop must be on the `seed` side too, so wherever it is needed it is
itself a former guard, and sees the same address and the same cells. The public seeder could not use its lanes for it either, since they would tie its address to the
home's hidden shares. It was not built.
