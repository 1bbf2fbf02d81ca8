# A reader whose IPv6 worked was told that UDP was blocked

**Found by.** The independent check of the promises.

**How it showed.** With only its IPv4 UDP dropped, `get` said that waiting would not help, and advised another network. One to four seconds
later it turned to IPv6, and saved the collection. That happened at every start on such a line.

**Cause.** The advice came after 5 s of silence in a new home, and after 10 s in a used one. IPv6 is first tried after 6 s and 15 s.

**Fix.** If the directories have IPv6 addresses, and nobody has answered since the start, the advice waits 9 s and 16.5 s.

**Open.** If IPv4 fails while the reader is running, the advice still appears for about five seconds.

**Test.** `test_a_reader_is_told_that_udp_is_blocked_only_once_ipv6_has_failed_too`.
`test_a_reader_who_loses_only_ipv4_while_running_is_not_told_that_udp_is_blocked` is the strict expected failure.

**Cost.** On such a network, a real block is reported up to 18 s after a start, instead of 11 s.

**Failed attempts.** Waiting 16.5 s at all times was tried. With a real network's interval between polls, a block that began during a download was then
reported after 17, 18 and 21 s, and P18 promises 20. Trying IPv6 sooner would show more users' addresses to the directories after a short outage.
