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
claim is an empty file beside a lock that ends with its process.

**Test.** `tests/onion/test_seed_guards.py`. In `tests/attackers/test_one_relay.py`, the control now disables the
claims. The test of closing a connection whose last hop became a guard went with that mechanism.

**Cost.** In a network with at most six `seed` relays, a share that begins during a download from a public seeder may
wait until it ends. With at most three, a download from a public seeder waits for as long as the home seeds through all
of them. With a few more than six, downloads from public seeders share the few relays outside the sample. Each new
rendezvous point costs two empty files and a listing of their folder, on the event loop. If a download's last
free relay dies while the home seeds through the others, the download waits until that relay returns, or until the
shares are paused and the download is restarted.

**Without files.** While no file can be created in the home, claims do not cross processes, and a `get` met a public
seeder at a guard of a separate `share`. A claim that cannot be shown is now granted only within a division that the
commands derive from what is already on the disk. Seeding may use the saved sample except for its newest member, and
downloads may use every other relay. The last three tests in `tests/onion/test_seed_guards.py` show it. Their rig now lets
the commands share one sample, as real ones do; by mistake, each used to draw its own. The cost is that
such a home seeds through no newly drawn guard, and that one with no saved sample waits to seed and says why. A command on
IPv6 has a sample of its own, and at first divided the relays by that one, so it disagreed with a command on IPv4. All now go by
the IPv4 sample (`tests/runtime/test_other_commands.py`), and a share on IPv6 usually waits until files can be created.
The sample is read from the disk for each claim that cannot be shown, because a command that went by its own copy missed the
guards that another had saved since it started.

**After the disk recovers.** An unshown claim is tried again every two seconds, and for that long another command could miss it. On Linux, such a
claim is now also a lock on one byte of the home's folder, which needs no file. That costs a descriptor for each name while the disk is
failing, and a test of the lock whenever a claim is looked for. On Windows, the claim is a named event instead, which also ends with its process.
`tests/system/test_folder_marks.py` and `tests/runtime/test_other_commands.py` test both, and pass under Wine.

**Open.** The gap remains on macOS, and between two logons of one account on Windows. It is likely to matter only in a network with at most six
`seed` relays. An ordinary POSIX lock would end at each sync of the folder, and we have no Mac on which to try another kind, so that was not attempted.
macOS does have the kind that Linux uses (`F_OFD_SETLK`, 90 in its headers). But BSD systems let such locks conflict with `flock`, and `rename_exclusively` waits for an `flock` on the home's
folder where there are no hard links. An untested mark could therefore hang a command. On Windows, a name
that every logon sees could also be listed or created by other accounts. The expected failure is one case of
`test_a_claim_that_could_not_be_shown_holds_from_the_moment_that_the_disk_recovers`.

**Failed attempts.** The division was applied at all times, so that no claim needed to be seen. That closed the gap, but failed six tests of
healthy homes. With one `seed` relay, for example, a home could never seed.

**A test that changed.** Drawing the seeding guards changes the random numbers of every simulated download, after which
`test_slow_relays_carry_their_part` failed on its only seed. Over 30 seeds, slow relays carried 3.4 Mbit/s on average
before this fix and 3.6 after it, and the limit of 2.8 was missed on seven seeds and on six. The test now applies the
same limit to the mean of twelve seeds.

A separate check of that replacement ran 30 seeds again. At e2e0ed49 the mean was 3.30 Mbit/s with seven misses, and
after the fixes 3.57 with four. Seed 1 gave 3.10 and 3.98. With a planted bug that draws slow relays a quarter as often,
three of twelve single runs still passed, while their mean of 2.16 failed. The mean therefore finds a real loss more
surely than one run did, and does not fail on a quarter of all harmless changes.
