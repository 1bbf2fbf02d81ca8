# A background download over TCP never yielded

**Found by.** The developer of streams.

**How it showed.** On real processes, with a downlink of 10 Mbit/s and paths of 190 ms and 3% loss, a household's CUBIC download got 0.1 to 0.7 Mbit/s beside a
background download over TCP.

**Cause.** All of a stream's lag was taken out of the measured delays, and that included the queue in the reader's own line.

**Fix.** A reader leaves in as much of the lag as TCP's own round trips exceed their least. Those leave out the waits for repairs. Each pair of figures
is for the first and the second 20 s.

| seed | the household's Mbit/s, before | after | the download's, before | after |
|---|---|---|---|---|
| 1 | 0.3, 0.7 | 3.7, 5.8 | 6.9, 8.5 | 5.4, 3.7 |
| 2 | 0.1, 0.2 | 5.2, 7.2 | 7.1, 8.0 | 4.8, 2.5 |

**Open.** That is slower than over UDP, and had not reached an eighth after 40 s. A person's download still left the household only 0.3 to 0.4 Mbit/s.
Only Linux reports the round trips.

A trace of `python -m lab.benchmarks.household_tcp` showed why. The reader sees the queue, and takes its share of what it believes the line can carry. But it believed in 24 and 49 Mbit/s
on a line of 10. TCP hands over cells in bursts after each repair, which probably inflate the measured rate. And a person's download measures a contested line by overflowing it: TCP hides that
loss, so the estimator concludes that the line has room, and doubles its estimate.

**Test.** `test_a_reader_sees_as_much_of_a_delay_as_tcps_own_round_trips_show` in `tests/runtime/test_streams.py`. The simulator has no TCP, so
`test_a_full_line_is_shared_although_tcp_hides_its_loss` in `tests/transport/test_downlink.py` gives the estimator such readings directly. It is an expected failure, and passes where the loss shows.

**Cost.** Alone on its line, the download got 5.4, 6.4 and 5.7 Mbit/s, against 6.8, 6.6 and 6.6 before, in single runs on crowded cores.

**Failed attempts.** The table has the household's Mbit/s in its first 20 s, one figure for each run, on crowded cores.

| reader | beside a person's download | beside a background download |
|---|---|---|
| control: with UDP | 4.3 | 7.0 |
| as it is | 0.2, 0.5 | 0.7, 4.6 |
| arrivals are measured over 2.5 s, not 0.5 | 0.2, 1.6 | 7.8, 3.7 |
| that, and the estimate never doubles | 2.7, 2.7 | 6.6, 3.5 |

The last helps, but the download still filled the buffer every few seconds, and runs of one build differ as much as the builds. Without the doubling, a download that began
beside another might never find its share, which was not measured. Neither was kept.
