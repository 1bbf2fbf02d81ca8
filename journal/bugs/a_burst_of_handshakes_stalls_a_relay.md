# A burst of circuit handshakes stopped a relay's other circuits

**Found by.** The project's own tests and measurements.

**How it showed.** On real processes, [a starting crowd](../provoked-crowds.md) once added 63 ms to quiet circuits, while a
relay's loop spent 62 ms on one batch of datagrams. The simulator showed at most 17 ms in four seeds, because processor time
is free there. With each circuit handshake charged its 0.25 ms, 2,000 circuits that started at once stopped a relay for 87 to
102 ms, and added 13, 13, 27 and 59 ms (p99).

**Cause.** A relay did the cryptography of each CREATE as it arrived. Admission control allows bursts of hundreds, and every
cell behind them waited in the socket, where there is no fair queue.

**Fix.** A relay makes at most 32 handshakes at a stretch, and 2,000 a second. Further CREATE cells wait their turn while
other cells are forwarded. In the same four seeds, the longest stop is 11 to 16 ms, and the crowd adds 14 to 24 ms. This has
not been measured on real processes. It does not help a relay that its machine deschedules, as in the run that added 82 ms.

**Test.** `test_a_burst_of_handshakes_does_not_hold_up_a_quiet_circuit`, and the other tests in
`tests/relay/test_handshake_bursts.py`.

**Cost.** During a burst, a circuit may take 0.2 s longer at each hop. The uplink's queue gave up the memory, and holds 16,000
cells instead of 16,384. When 384 CREATE cells wait, the relay handles the next at once, as it did before, so that a flood cannot crowd others out. Neither formats
nor the protocol changed.

**Failed attempts.** None.
