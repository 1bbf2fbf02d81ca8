# A replaced directory's bans stopped counting

**Found by.** The author of [the bans](../banning-relays.md). A tester of upkeep suspected the second part.

**How it showed.** A relay that two of three directories had banned returned when one of them was replaced, unless somebody had copied its `bans.txt`. A copy that was older than
the directory's own record, or that arrived while the directory was starting, was overwritten without a word.

**Cause.** Bans belonged to a key, and not to a seat. The file was read once at the start, and any older one was taken for a backup with nothing to add.

**Fix.** A successor inherits the retired directory's decisions, and can lift them. The file is read again whenever it is compared or written. An older one adds every ban on which nothing
has been decided since. Its other lines stay in the file, marked as not in force, with a warning.

**Test.** `test_a_successor_inherits_the_bans_and_can_lift_them`, `test_what_a_stolen_key_has_signed_cannot_overrule_its_successor` and
`test_a_copied_file_adds_its_bans_and_loses_no_line_in_silence`.

**Cost.** Bans that a thief signed before the replacement count as one vote until the new founder lifts them. For a day after it, a second hostile directory could add to them.
