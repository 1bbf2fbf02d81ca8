# One visitor's download held up another's picture

**Found by.** An independent tester, on real processes.

**How it showed.** While one visitor saved three films at 4 Mbit/s, another got no byte of a small file of that collection for
over a minute.

**Cause.** Pieces were fetched in the order in which they were first wanted, so an awaited one came behind every other
response's read-ahead.

**Fix.** The two pieces for which readers have waited longest go before all others.

**Test.** `test_an_awaited_piece_comes_before_what_is_read_ahead_for_another_reader` and the next, in
`tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** At first every awaited piece was added to the urgent ones. The lowest of those goes first, so the films
still filled the line, and the picture had no byte after 130 s.
