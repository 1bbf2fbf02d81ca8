# A constant queue in the downlink is taken for a longer path

**Found by.** Restoring older tests after an independent check.

**How it showed.** In the path model, beside another program that holds the queue at exactly 200 ms, a download takes 99%
of the line, in the background as in the foreground. Fifty crawling connections behind a constant queue of one second get
no limit at all. Both scenes hold if the queue varies.

**Cause.** The line estimator takes a delay that does not move during a drain to belong to the paths, and stops counting it.

**Fix.** Paths are taken to grow by at most 150 ms each way, which is the longest link that Lanternfish is designed for. A
longer delay is a queue however flat it lies. A background download then keeps an eighth of the line, and a person's 58%.

**Test.** `test_we_give_way_to_a_download_that_keeps_a_constant_queue_and_come_back` and the constant case of
`test_many_connections_are_held_to_a_thin_line`, in `tests/transport/test_downlink.py`. The first held a person's download to
2-35% of the line, from when every download yielded. It now asks for 45-65%, as beside a queue that varies.

**Cost.** After paths grow by more than 150 ms, a node uses only those parts of its line until the links' base delays expire, which
takes up to two minutes. A constant queue under 150 ms still passes for a longer path, since delay cannot tell them apart.

**Failed attempts.** Letting paths grow by only 30 ms while the address stays the same cut a background download from 98% of the line to 12%, beside a
constant queue of 100 ms. But after paths had grown by 60 ms, it then took 1.69 times the ideal instead of 1.10, and a relay 2.03 times instead of 1.03.
`test_a_background_download_gives_way_to_a_constant_queue_of_a_tenth_of_a_second` is an expected failure.
