# One hostile authority can prevent a network's founding

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** One of three new authorities served a list that it had signed as a member of an invented set. The other
two took that for the sign of an existing network, and never signed a first list.

**Cause.** [The rule against founding a second network](sim_restored_directories_roll_the_list_back.md) believes one
member's signature.

**Fix.** Two authorities with empty disks see exactly the same when the third is honest and the set really existed, so the operator
has to say which case it is. `network create` writes `replaces = []` into a new network's file. An authority with such a file, in a home
where `directory keygen` was run, ignores other sets' lists. With a file that does not say, or after the loss of its disk, it waits as
before, and names the signer. See [the decision](../network-file-names-its-past.md).

**Test.** `test_one_hostile_founder_cannot_prevent_the_founding`, and
`test_waiting_founders_name_the_authority_that_signed_for_another_set`.

**Cost.** The liar can still delay the founding by two hours, as an absent authority does.

**Failed attempts.** The founders were made to ignore a list unless its set shared a majority with theirs, as it must to
hand over. That passed the test, but a liar who put one founder's public key into its invented set blocked the founding as
before. It also let a file with two changes found a second network
(`test_changing_two_authorities_at_once_is_refused_and_founds_nothing`). It was removed.
