# A download met a public seeder at the home's own seeding guards

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `own_guard_meets_public_seeder`, one home ran `share` and `get` as two processes, and a public
seeder sent the download straight to the guards of the share. In `sim_rendezvous_point_becomes_own_guard`, a share began
during a download, and took one of its rendezvous points as a guard. In `get_seed_meets_public_seeder_at_own_guard`, the
network had three `seed` relays, and `get --seed` used them for both purposes. Each time, one relay saw both addresses
during the transfer.

**Cause.** A download avoided only the guards through which its own process was already seeding, and gave up avoiding
them when no other relay was left. The threat model listed the last two cases as exceptions.

**Fix.** Every download draws the home's seeding guards first, and avoids all six. It uses one only if no other `seed`
relay is listed or the one that it drew has just failed. In addition, a command claims a relay, with its subnets and
family, before it seeds through it or invites a public seeder to it, and a home grants each relay to only one of those
uses (`onion/seed_guards.py`). That also covers a guard that is drawn during a download. A rendezvous point stays
claimed until the download ends. Whichever use comes second takes other relays, or waits and says why. A command that is
downloading leaves it the last free relay, [unless that is the only one](daemon_download_waits_for_its_own_seeding.md). A home that seeds publicly claims no guards. Between processes, a
claim is a lock on a byte of the home's `claims.lock`, which needs no room and ends with its process.

**Test.** `tests/onion/test_seed_guards.py`. In `tests/attackers/test_one_relay.py`, the control now disables the
claims. The test of closing a connection whose last hop became a guard went with that mechanism.

**Cost.** With one `seed` relay, a share that begins during a download from a public seeder waits until it ends, and afterwards such a download waits for a second
relay. No design avoids that, since both uses must be on that side. It is the expected failure of `test_a_download_finishes_while_the_home_seeds_in_a_small_network`.
With two or more, seeding [leaves one for downloads](download_meets_at_a_former_guard.md), and downloads leave the first guard for seeding. Each waits only if its own relay
is dead, or if failures have made the home seed through them all.

**On a full disk.** Claims used to be empty files. While none could be created, the commands divided the relays by the saved sample, and for two
seconds after the disk recovered a claim could be missed on macOS and Windows. Locks have no such state, so the division is gone. A command that
can neither open nor make `claims.lock` is granted nothing, and waits and says why. `tests/runtime/test_saved_guards.py` and
`tests/system/test_name_locks.py` test this. The locks belong to an open file (`F_OFD_SETLK`, `LockFileEx`), because an ordinary POSIX lock ends when its
process closes any descriptor of that file. Their positions depend on the file's random content, because Linux lists all locks to every account.

If a person deletes `claims.lock` under a running command, that command locks the new file within two seconds. Locking the home's folder would avoid
even that, but Windows cannot, and on macOS it would conflict with the `flock` of `rename_exclusively`.

**A test that changed.** Drawing the seeding guards changes the random numbers of every simulated download, after which
`test_slow_relays_carry_their_part` failed on its only seed. Over 30 seeds, slow relays carried 3.4 Mbit/s on average
before this fix and 3.6 after it, and the limit of 2.8 was missed on seven seeds and on six. The test now applies the
same limit to the mean of twelve seeds.

A separate check of that replacement ran 30 seeds again. At e2e0ed49 the mean was 3.30 Mbit/s with seven misses, and
after the fixes 3.57 with four. Seed 1 gave 3.10 and 3.98. With a planted bug that draws slow relays a quarter as often,
three of twelve single runs still passed, while their mean of 2.16 failed. The mean therefore finds a real loss more
surely than one run did, and does not fail on a quarter of all harmless changes.
