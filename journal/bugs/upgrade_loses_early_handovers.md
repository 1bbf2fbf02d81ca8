# Handovers from before an upgrade are lost with the last founder's disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** Under e2e0ed49, directories a, b and c became a, b and d, and then a, d and e. Everybody upgraded, and a then lost its
disk. A newcomer with the first network file waited for ever, although a was running and every relay had both handovers.

**Cause.** In that release, a directory kept no handover from before its own network file. The three therefore vote for three different
[digests of the history](sim_old_disk_undoes_a_handover.md), and no list names one. A node only fetches a history that its list names.

**Fix.** A directory that sees a colleague vote for another digest than its own fetches that colleague's whole document. A node also keeps
a handover that no list names, if it leads to the earliest set that the node knows, and a majority of that set signed it. The directories
then vote alike, and the list names the history. A directory whose set has taken over from another also asks three relays for their
handovers after each start, in case the last founder lost its disk before a colleague could fetch them.

An independent tester of the network's core found that relays of e2e0ed49 answered those requests with "nothing newer", so they were wasted
if the directories were upgraded first. A request for handovers now gives serial 0, which every release answers with all that it holds.

**Test.** `test_a_handover_from_before_an_upgrade_outlasts_the_disk_of_the_last_founder`.

**Cost.** One whole list from a colleague in each period in which their votes differ, which a hostile directory can cause. No format changed.
Three whole lists from relays at each start, in a network that has had a handover. The last founder or one of those relays must hold the
handover, and the earlier release must have collected the signatures of a majority of the new set. Otherwise, start the restored directory
once with the first network file.

**Failed attempts.** Asking only colleagues failed in 4 of 6 simulated runs in which the disk was lost within a period of the upgrade.
Asking relays only after a start with an empty disk failed in the same 4, in which the directory restarted once more. Asking at every start failed in none.
