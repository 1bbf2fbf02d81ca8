# A newcomer that is kept waiting for the list never backs off

**Found by.** An independent tester of the fixes to the directories.

**How it showed.** Two of three directories restarted while all relays were down, and so held back their list. A newcomer sent them
132 to 161 datagrams every 30 s, about 48 kbit/s, for as long as it waited. P90 promises that a silence makes a user ask less.

**Cause.** 53cee39c keeps the rounds two seconds apart, because a newcomer notices [a block of UDP](waiting_directory_is_taken_for_blocked_udp.md)
only during a round.

**Fix.** Open. That commit was kept, because without it a newcomer is told of a block minutes late. One fix is left to try: let the rounds
back off, and between them ping one open link every five seconds.

**Test.** `test_a_newcomer_that_is_kept_waiting_asks_less_and_less` is the strict expected failure.

**Cost.** None.

**Failed attempts.** None yet.
