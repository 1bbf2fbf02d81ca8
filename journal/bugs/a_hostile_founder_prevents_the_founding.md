# One hostile authority can prevent a network's founding

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** One of three new authorities served a list that it had signed as a member of an invented set. The other
two took that for the sign of an existing network, and never signed a first list.

**Cause.** [The rule against founding a second network](sim_restored_directories_roll_the_list_back.md) believes one
member's signature.

**Fix.** Open. Two authorities with empty disks see exactly the same when the third is honest and the set really existed:
one of them lost its disk, and the other replaces the set's last member. Founding would then fork a running network, which
is worse than delaying a new one. The waiting authorities name the signer, so their operators can leave it out.

No rule can do better without being told which case it is in. The two authorities have the same network file, the same empty
disks and the same command in both cases, and the liar can invent the earlier set, its list and its relays. Whatever makes
them found a network in the one case therefore makes them fork one in the other. Only a new flag or a mark in the network file
could separate the cases, and the commands that found a network and that replace an authority must stay as they are.

**Test.** `test_one_hostile_founder_cannot_prevent_the_founding`, an expected failure, and
`test_waiting_founders_name_the_authority_that_signed_for_another_set`.

**Cost.** None.

**Failed attempts.** The founders were made to ignore a list unless its set shared a majority with theirs, as it must to
hand over. That passed the test, but a liar who put one founder's public key into its invented set blocked the founding as
before. It also let a file with two changes found a second network
(`test_changing_two_authorities_at_once_is_refused_and_founds_nothing`). It was removed.
