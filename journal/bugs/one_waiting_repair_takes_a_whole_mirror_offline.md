# One waiting repair took a whole mirror off the network

**Found by.** A tester of clients and connectors, and a tester of the operator's tools.

**How it showed.** While the repair of one rotten file waited for a seeder, for ten minutes at each check, the mirror served
nothing. Two mirrors could not mend each other. A download's sound files could not be read either
(`waiting_repair_makes_sound_files_unreadable`).

**Cause.** A repair stopped every task that could write to its collection, and a mirror is one task. Reading was refused as well
as writing.

**Fix.** A mirror closes only that copy, and opens it again afterwards. A stopped download can be read during a repair, since
every read is verified.

**Test.** The first two tests of `tests/client/test_damaged_copies.py`.

**Cost.** A mirror no longer shows the stage `repair`. Two mirrors that repair the same collection at once still cannot help each
other.

**Failed attempts.** None.
