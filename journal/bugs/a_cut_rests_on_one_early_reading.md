# A relay's cut rested on one early reading, and its next probe overshot

**Found by.** A developer, who ran the tests of false reports on ten seeds.

**How it showed.** Two relays of three denied a real queue for some seconds, and then admitted it. On 5 or 6 seeds of ten, the relay then sent
about half of what its line carried. Without liars among the relays, its first probe after a cut queued for over 25 ms on 2 seeds of ten.

**Cause.** We had blamed the loss that the liars claimed. But the sudden jump in the reported delay made the delivered rate look like 5 Mbit/s
of 12, and later readings of the full buffer could only lower that level. A level that was too low also made the climb steep by the time it met the real capacity.

**Fix.** Once a buffer has been full for as long as a report of loss takes, what gets through it is also a lower bound. After an
overflow, a relay climbs by at most 3% a second until it is a third above its level.

**Test.** `test_two_relays_of_three_cannot_deepen_a_cut_by_first_denying_the_queue` and `test_two_relays_of_three_cannot_deepen_a_real_cut`
in `tests/link/test_false_reports.py`, now on ten seeds.

**Cost.** By calculation, a relay whose line recovers after an overflow regains it about three seconds later.

**Failed attempts.** Letting the median loss gain weight over 3 or 6 s changed none of the failing runs, and let one liar keep the cuts too shallow on every seed.
