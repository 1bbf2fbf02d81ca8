# The storm judged the median delay, although the promise bounds the 99th percentile

**Found by.** An independent tester who ran the storm over whole machines.

**How it showed.** The siege raised the 99th percentile by more than 50 ms in three runs of seven, and `strangers_delay_nobody` held in all of them.

**Cause.** The check compared medians. Its one circuit also sent ten echoes a second, which a relay ranks as busy, so its percentile said nothing of the promise.

**Fix.** Ten circuits send one echo a second each, for 30 s alone and 60 s in the siege. Each echo is measured from its own circuit's quiet median, and the
siege may raise the 99th percentile of all of them by 50 ms. A circuit that hears nothing breaks the check. Its forgery delays only one echo in fifty.

With `--only besiege`, on four shared cores, seeds 62002, 62003 and 62004 added 43, 35 and 18 ms, and a relay waited 0.1 ms for a processor at each turn.
So these runs showed nothing to fix in the relays. No whole storm has run with this check.

A whole storm with the earlier check ran at 66a5cebb, on seed 62001, with two minutes of faults. It restored six old homes, and held every check but
this one. The median rose by 76 ms there, while a compiler and another network shared its four cores, and a relay waited 0.3 ms at each turn.

**Test.** `test_the_siege_is_judged_by_the_99th_percentile_however_long_each_circuit_is` in `tests/promises/test_storm_checks.py`.

**Cost.** A storm takes about a minute longer.

**Failed attempts.** None.
