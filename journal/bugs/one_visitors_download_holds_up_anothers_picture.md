# One visitor's download held up another's picture

**Found by.** An independent tester, on real processes.

**How it showed.** While one visitor saved three films at 4 Mbit/s, another got no byte of a small file of that collection for
over a minute.

**Cause.** Pieces were fetched in the order in which they were first wanted, so an awaited one came behind every other
response's read-ahead.

**Fix.** A piece for which a reader waits is always among those that go first.

**Test.** `test_an_awaited_piece_comes_before_what_is_read_ahead_for_another_reader` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
