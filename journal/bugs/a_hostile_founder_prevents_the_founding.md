# One hostile authority can prevent a network's founding

**How it showed.** One of three new authorities served a list that it had signed as a member of an invented set. The other
two took that for the sign of an existing network, and never signed a first list.

**Cause.** [The rule against founding a second network](sim_restored_directories_roll_the_list_back.md) believes one
member's signature.

**Fix.** Open. Two authorities with empty disks see exactly the same when the third is honest and the set really existed:
one of them lost its disk, and the other replaces the set's last member. Founding would then fork a running network, which
is worse than delaying a new one. The waiting authorities name the signer, so their operators can leave it out.

**Test.** `test_one_hostile_founder_cannot_prevent_the_founding`, an expected failure, and
`test_waiting_founders_name_the_authority_that_signed_for_another_set`.

**Cost.** None.
