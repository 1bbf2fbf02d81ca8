# A newcomer that was kept waiting for the list never backed off

**Found by.** An independent tester of the fixes to the directories.

**How it showed.** Two of three directories restarted while all relays were down, and so held back their list. A newcomer sent them
132 to 161 datagrams every 30 s, about 48 kbit/s, for as long as it waited. P90 promises that a silence makes a user ask less.

**Cause.** 53cee39c kept the rounds two seconds apart, because a newcomer noticed [a block of UDP](waiting_directory_is_taken_for_blocked_udp.md)
only during a round.

**Fix.** The rounds back off as usual. Between them, a newcomer pings one open link about every five seconds, and begins the next round early
if it hears nothing for seven (`directory/client/silence.py`). On real processes, it now sent 130, 70, 6, 38, 6 and 38 datagrams in successive
30 s. In the simulator, 180 newcomers were cut off after waiting for up to 500 s, 120 of them with 5% loss. None was told of a block before
that. All were told within 11 s afterwards, or 18 s if the directories had IPv6 addresses.

**Test.** `test_a_newcomer_that_is_kept_waiting_asks_less_and_less`.
`test_a_newcomer_that_has_backed_off_is_shown_as_offline_whenever_a_block_begins` checks that the pauses hide no block.

**Cost.** After a long wait, a newcomer gets the list up to about two minutes after the directories begin to serve it, as it does after
they were down. No format changed.

**Failed attempts.** None.
