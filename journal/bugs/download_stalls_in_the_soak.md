# A download stalled for ten minutes in the soak

**Found by.** The soak.

**How it showed.** In one run of four, a download verified no piece for ten minutes, although its publisher was running. Once the homes' keys followed
the seed, seed 3 stalled so every time, and seed 1 for over seven minutes.

**Cause.** Six of the eight relays were giving way to their households, at 20 to 45 kB/s each. A relay with fewer than ten witnesses pinged three more
neighbours ten times a second for as long as the queue stood, which is 38 kB/s. Pings and their answers go first, and made up 60% of all that relays sent.
Circuits then waited eight seconds in the queues, timed out, and were built again.

**Fix.** A relay's questions take at most 5% of its rate, or one a second if that is more (`link/asking.py`).

**Test.** `tests/link/test_asking.py`. `test_every_role_lives_for_two_days_on_shared_lines` is no longer an expected failure.

**Cost.** After its first second, a false report to a relay below 6 Mbit/s is put to the other neighbours less often.

**Failed attempts.** These are the pieces verified in ten minutes, after a sleep, with six relays' households busy for good:

| questions | seeds 1, 2 and 3 |
|---|---|
| no limit | 1, 1 |
| limited only once the trouble has been agreed | 4, 5, but each new case asked freely again, so that a third of the cells were still pings and answers |
| **5%, and at least one a second** | 3, 5, 4 |
| both limits | 3, 3, 3 |
| 5% alone, which leaves too little time to deny a lie | 5, 4, 6 |
| hardly any | 5, 6, 5 |

Such a network is still slow, since announcements and new circuits take much of what is left.
