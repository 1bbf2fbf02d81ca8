# A command that first starts on a full disk exits instead of waiting

**How it showed.** In the storm over whole machines (seed 40007 at be7f61bf), a directory had been set up again from its key,
and its disk filled a second after its start. It exited with "Cannot use the home folder", and did so again at each restart
while the disk was full. The message advises another home, which would not have the key.

**Cause.** `Home.ensure_folder` refuses the home for any error, even one that can pass. A home that has been used before
already has its folders, so it is not affected.

**Fix.** Open. A long-running command should wait there, and report `waiting` at the stage `disk`.

**Test.** `test_a_relay_whose_disk_is_full_at_its_first_start_waits_for_room`, an expected failure.

**Failed attempts.** None yet.
