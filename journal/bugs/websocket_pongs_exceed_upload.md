# Answers to WebSocket pings took a relay over its upload limit

**Found by.** An independent tester of the network's core.

**How it showed.** One TCP client without a link sent pings between cells of random bytes, and a relay with `--upload 2Mbit` sent
15 to 22 Mbit/s.

**Cause.** Any cell earned eight frames, and pongs are written without waiting for the uplink.

**Fix.** A stream ends if its pings exceed one in two seconds, beyond a burst of eight.

**Test.** `test_a_proxys_pings_are_answered_but_cells_buy_no_more_of_them` in `tests/runtime/test_streams.py`.

**Cost.** A proxy that pings more often than that cannot carry a stream.

**Failed attempts.** None.
