# A restored directory that heard nobody served its old list

**Found by.** An independent tester of the network's core, by reading. It was then shown in the simulator.

**How it showed.** A directory came back with an old disk while it could reach no colleague and no relay, and gave a newcomer its old list.

**Cause.** Every node counted as caught up once its first round of requests had ended, even without an answer.

**Fix.** A directory that has colleagues serves its list only once one of them has answered, or, if they are silent, once a relay has nothing newer.

**Test.** `test_a_restored_authority_that_hears_nobody_serves_no_list_until_a_relay_has_answered`, and
`test_the_only_authority_that_restarts_serves_its_list_on_the_word_of_the_relays`.

**Cost.** A directory that restarts while all its colleagues are down serves a few seconds later, and not at all until some relay answers.
One relay's word is enough, as is a silent round at a relay, because the network must go on working without its directories.

**Failed attempts.** None.

**A gap in that fix.** A colleague that had lost its list or was restored counted too. [Another file](damaged_colleague_confirms_a_restored_directory.md) has the stricter rule that now holds.
