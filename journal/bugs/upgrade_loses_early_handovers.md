# Handovers from before an upgrade are lost with the last founder's disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** Under e2e0ed49, directories a, b and c became a, b and d, and then a, d and e. Everybody upgraded, and a then lost its
disk. A newcomer with the first network file waited for ever, although a was running and every relay had both handovers.

**Cause.** In that release, a directory kept no handover from before its own network file. The three therefore vote for three different
[digests of the history](sim_old_disk_undoes_a_handover.md), and no list names one. A node only fetches a history that its list names.

**Fix.** Open. Start the restored directory once with the first network file, so that it follows the handovers from the relays. Networks
that were founded with this release, or had only one replacement before it, are not affected.

**Test.** `test_a_handover_from_before_an_upgrade_outlasts_the_disk_of_the_last_founder`. Its case without that start is a strict expected failure.

**Cost.** None.

**Failed attempts.** None was built. A directory could verify a history backwards, where a majority of each new set signed its
handover. It would need a way to ask for one that does not draw a full list at every poll while directories of the earlier release prevent a digest.
