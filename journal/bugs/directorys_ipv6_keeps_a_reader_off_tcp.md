# A directory's IPv6 keeps a reader from turning to TCP

**Found by.** The independent review of a58953ad.

**How it showed.** With UDP blocked over IPv4 only, `get` waited for ever.

**Cause.** A directory's answer counts as proof that UDP works, although no guard has IPv6.

**Fix.** A user leaves IPv4 only if the list has a relay with IPv6 on each side in use. Otherwise TCP does not wait for IPv6.
Only a relay's answer shows that UDP has returned.

**Test.** `test_a_reader_who_turned_to_ipv6_goes_on_trying_ipv4` in `tests/directory/test_blocked.py`.

**Cost.** A home that both downloads and seeds stays on IPv4 if only one side has IPv6.

**Failed attempts.** None.
