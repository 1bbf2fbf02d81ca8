# A router without a public address crashed the relay

**Found by.** The independent review of e2e0ed49.

**How it showed.** The router answered a UPnP renewal with an empty address while the line was down, and the relay died
with a traceback.

**Cause.** The router's answer was checked at the start, but not at renewals.

**Fix.** Every answer passes the same check. A renewal that fails it is logged, and the relay keeps its address until
the next one.

**Test.** `test_a_renewal_never_returns_an_address_that_is_not_public` in `tests/operator/test_upnp.py`.

**Cost.** None.

**Failed attempts.** None.
