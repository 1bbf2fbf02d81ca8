# A download met a public seeder at a guard that had left the home's sample

**Found by.** An independent tester of the network's core.

**How it showed.** A home's guards went away, it seeded through stand-ins, and the guards returned. Its later downloads met a
public seeder at those stand-ins, which so had both addresses.

**Cause.** Downloads avoided only the sample's six present members.

**Fix.** The home records each relay before it first seeds through it, apart from the sample and for both IP versions. Downloads
avoid the latest 48.

**Test.** `test_a_download_avoids_the_stand_ins_that_returning_guards_have_pushed_out_of_the_sample` in
`tests/onion/test_seed_guards.py`.

**Cost.** One more entry in the node's saved state, from which whoever seizes the home learns its former seeding guards. Guards
that had left the sample before the upgrade are not known.

**Failed attempts.** None.
