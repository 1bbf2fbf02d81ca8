# One failure just after a handover stopped all lists

**How it showed.** In the simulator, authority c was replaced by d, and b failed before the next list. No list was signed
in the following three hours, although a and d, a majority of the new set, were running.

**Cause.** The handover is signed by the old set, which d's network file does not name. So d could not verify the list
that it had to vote on, and needed both a and b to sign one more.

**Fix.** A node without a list accepts a handover to its own set if a majority of that set are among the signers. An
authority waits half a voting step for such signatures.

One case is open. A hostile b can publish the handover with only the signatures of a and c, and then fall silent. To d that
looks the same as a handover that a has forged, so d must refuse it. Its operator is told to start d once with the earlier
network file, after which lists resume.

**Test.** `test_lists_go_on_if_a_remaining_authority_fails_just_after_the_handover`, and the three tests after it, of which
the last is an expected failure.

**Cost.** No format changes. A handover can be 15 s later.

**Failed attempts.** Waiting for those signatures without a limit let a hostile b stop every list, by voting for the
handover and never signing it.
