# A constant queue in the downlink is taken for a longer path

**Found by.** Restoring older tests after an independent check.

**How it showed.** In the path model, beside another program that holds the queue at exactly 200 ms, a download takes 99%
of the line, in the background as in the foreground. Fifty crawling connections behind a constant queue of one second get
no limit at all. Both scenes hold if the queue varies.

**Cause.** The line estimator takes a delay that does not move during a drain to belong to the paths, and stops counting it.

**Fix.** Open. The scene allows 35% of the line. A foreground download is now meant to keep 58% of a contested line, so a fix
must also settle that limit.

**Test.** `test_we_give_way_to_a_download_that_keeps_a_constant_queue_and_come_back` and the constant case of
`test_many_connections_are_held_to_a_thin_line`, in `tests/transport/test_downlink.py`, are strict expected failures.

**Cost.** None.

**Failed attempts.** None.
