# One failure just after a handover stopped all lists

**How it showed.** In the simulator, authority c was replaced by d, and b failed before the next list. No list was signed
in the following three hours, although a and d, a majority of the new set, were running.

**Cause.** The handover is signed by the old set, which d's network file does not name. So d could not verify the list
that it had to vote on, and needed both a and b to sign one more.

**Fix.** A node without a list accepts a handover to its own set if a majority of that set are among the signers. An
authority waits half a voting step for such signatures.

A hostile b could still publish the handover with only the signatures of a and c, and then fall silent. Lists also stopped
if c was merely down while d was being added to the three. An authority therefore signs a handover only if it stays on, and
only if a majority of the new set have voted. After an attempt, the next list is an ordinary one, so that an authority who
withholds its signature holds up only the handover. It could always do that by not voting for it.

Two cases are open. A retiring authority of an earlier release still signs. And when three authorities become four or
five, two honest signatures bind the old set but are no majority of the new one, so a hostile third can vote and then fall
silent. No order of signing prevents that, as whoever is to sign last already holds two signatures. To d, such a handover
looks like one that its signers have forged, so d must refuse it. Its operator is told to start d once with the earlier
network file, after which lists resume.

**Test.** `test_lists_go_on_if_a_remaining_authority_fails_just_after_the_handover`, and the tests after it, of which two are
expected failures. An earlier test required that the retiring authority's signature complete a handover. That was the very
handover that stopped lists, and its replacement requires that lists go on.

**Cost.** No format changes. A handover can be 15 s later, or two periods later if a signature is lost. The retiring
authority can no longer stand in for a remaining one that is down.

**Failed attempts.** Waiting for the new set's signatures without a limit, and without ordinary lists in between, let a
hostile b stop every list, by voting for the handover and never signing it. One idea was rejected without being built: d
could trust the old set on seeing b's old votes. A hostile a could replay those for ever, and forge a handover for a wiped
d with the retired key.
