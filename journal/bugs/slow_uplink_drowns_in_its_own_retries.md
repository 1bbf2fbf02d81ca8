# A reader with a throttled uplink drowns in its own retries

**Found by.** A tester of the core.

**How it showed.** Three readers had uplinks of 64 kbit/s with a buffer of 8 s. None verified anything of 1 MB in 150 s, although all finish in about 20 s when the buffer
is short. Each said that UDP was probably blocked, and showed its address to 12 relays, while every relay was up. Over TCP, at 128 kbit/s with a buffer of 2 s, two of three failed likewise.

**Cause.** The line carries six cells a second, and a cold start sends 22 in its first second. The timers of HELLOs, CREATEs and pings are fixed at 2 to 5 s,
so the modem's queue outlasts them, and each failure dials more guards. The reader offers four times what the line carries, for good. The shaper never
goes below 160 kbit/s, and `Uplink.retry_delay_s` holds retries back only under an upload limit.

**Fix.** Open. [Jams](../jams.md) compares the designs.

**Test.** `test_readers_with_a_throttled_uplink_finish_and_contact_no_spare_guard[8.0]` in `tests/promises/test_jams.py`, a strict expected failure. The
case with a short buffer is its control. No test covers the case over TCP.

**Cost.** None so far.

**Failed attempts.** They are in the same entry.
