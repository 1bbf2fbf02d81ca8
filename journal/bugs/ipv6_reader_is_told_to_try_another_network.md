# A reader whose IPv6 worked was told that UDP was blocked

**Found by.** The independent check of the promises.

**How it showed.** With only its IPv4 UDP dropped, `get` said that waiting would not help, and advised another network. One to four seconds
later it turned to IPv6, and saved the collection. That happened at every start on such a line.

**Cause.** The advice came after 5 s of silence in a new home, and after 10 s in a used one. IPv6 is first tried after 6 s and 15 s.

**Fix.** If the directories have IPv6 addresses and the reader is on IPv4, the advice waits 9 s in a new home and otherwise 16.5 s. From 10 s,
the reader is told only that nothing answers over IPv4, which may be blocked.

**Test.** `test_a_reader_is_told_that_udp_is_blocked_only_once_ipv6_has_failed_too`.
`test_a_reader_who_loses_only_ipv4_while_running_is_not_told_that_udp_is_blocked` covers a failure while it runs.

**Cost.** On such a network, a real block gets its full advice up to 18 s after a start, instead of 11 s. One that begins during a download got
it after 17, 18 and 21 s, so it is the message about IPv4 that keeps P18's 20 s. Trying IPv6 sooner would show more users' addresses to the
directories after a short outage.
