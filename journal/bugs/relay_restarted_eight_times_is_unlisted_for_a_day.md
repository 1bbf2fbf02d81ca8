# Eight clean restarts put a relay off the list for a day

**Found by.** A tester of networks with the real periods.

**How it showed.** A volunteer stopped and started a relay eight times, as the guide says. The directories then refused it for having "started too many today".

**Cause.** Only a relay that had fallen silent could return without using its machine's daily admissions. One that had announced its leaving counted as a new key.

**Fix.** Whatever the reason for which a relay is dropped, the same key may return to the same address freely. New keys and new addresses still count.

**Test.** `test_a_relay_may_be_stopped_properly_and_started_again_any_number_of_times`.

**Cost.** None. A relay could already come and go freely, by falling silent.
