# A relay's pauses

**The problem.** In 3 of 17 runs of `yardstick/judge.py crowd`, a quiet circuit gained 69, 127 and 285 ms, against a bound of 50. The last was one
pause that hit all probes in the same second. Nothing recorded whether the relay or its machine had caused it.

## The record

`runtime/pauses.py` times each turn of the loop, from when the loop asked to be woken until it is ready to wait again. For a turn of 10 ms or more it
compares the wall clock with the processor time of the loop's thread, of the other threads and of the garbage collector, and names the largest part.
It also names the longest step of the turn, such as a timer's callback.
