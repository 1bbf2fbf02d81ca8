# A resting relay went on serving the relay list

**Found by.** The independent review of e2e0ed49.

**How it showed.** After a relay had said that it rested, a stranger asked it for the list, and drew several times its
monthly quota.

**Cause.** Resting only refused circuits. Handshakes, pings and requests for the list were all still answered.

**Fix.** Once its circuits have drained, or at once if the whole quota is gone, a resting relay's sockets send nothing
and deliver nothing. The rule is at the sockets so that it covers every kind of answer.

**Test.** `test_a_resting_relay_sends_nothing_until_the_next_month` in `tests/operator/test_volunteer.py`.

**Cost.** A resting relay no longer follows the list, so it fetches a whole one when the month begins.

**Failed attempts.** None.
