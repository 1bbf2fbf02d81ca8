# One failure just after a handover stopped all lists

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, authority c was replaced by d, and b failed before the next list. No list was signed
in the following three hours, although a and d, a majority of the new set, were running.

**Cause.** The handover is signed by the old set, which d's network file does not name. So d could not verify the list
that it had to vote on, and needed both a and b to sign one more.

**Fix.** A node without a list accepts a handover to its own set if a majority of that set are among the signers. An
authority waits half a voting step for such signatures.

Lists also stopped if c was merely down while d was being added to the three. An authority therefore signs a handover only
if a majority of the new set have voted. After an attempt, the next list is an ordinary one.

A hostile b could still let a and c complete the handover, and then fall silent. To d, that looked like a handover that a had forged.
One of three could do the same while a fourth was added. The advised remedy, starting d with the earlier file, was refused by
`directory run`, since d's key is not in that file. The new file now [names the set that it replaces](../network-file-names-its-past.md),
and a new home starts from that set.

**Test.** `test_lists_go_on_if_a_remaining_authority_fails_just_after_the_handover`, and the tests after it.
`test_the_retired_key_does_not_count_again_at_the_new_authority` covers the last of the failed attempts below.

**Cost.** No format changes. A handover can be 15 s later, or two periods later if a signature is lost. The retiring
authority can no longer stand in for a remaining one that is down.

**Failed attempts.** Waiting for the new set's signatures without a limit, and without ordinary lists in between, let a
hostile b stop every list, by voting for the handover and never signing it. One idea was rejected without being built: d
could trust the old set on seeing b's old votes. A hostile a could replay those for ever, and forge a handover for a wiped
d with the retired key.

For a while, only the authorities that stay on signed a handover. That closed the open case, but let b
[roll back and fork the network](withheld_handover_rolls_the_list_back.md), which is worse, so it was undone.

An authority without a list was made to accept a handover that only half of its set had signed. Lists then went on while three
became four. But at any later time, two hostile authorities of the four could forge such a handover for a third whose disk was empty.
It still used the forged list 20 minutes after the honest fourth had returned. A wrong list is worse than a late one, so that was
undone (`test_two_hostile_authorities_of_four_cannot_give_a_forged_list_to_one_that_lost_its_disk`).

The network file was given an optional list of the earlier set, which an authority without a list trusted first. All three expected
failures then passed. But the file outlives the replacement, so the retired key counted again whenever d lost its disk. An hour after
the handover, a hostile a and c's key gave a wiped d a forged handover to a set of their own, and d still followed that set an hour
after b had returned. Without the list, d refused it. The test of two hostile authorities of four failed too. A key is often retired
because it was stolen, so this was not kept. The fix gives that trust only to a home that has lost nothing.
