# A reader who has only port 443 may have no guard there

**Found by.** The developer of [TCP for readers](../readers-without-udp.md), by calculation.

**How it showed.** If a ninth of the guards listen there, half of such readers wait until their guards are replaced. They are
told why.

**Cause.** Guards are drawn without regard to TCP, and nobody tests a relay's TCP port.

**Fix.** Open.

**Test.** An expected failure in `tests/directory/test_tcp_fallback.py`.

**Cost.** None.

**Failed attempts.** None was built. One design was worked out: directories test port 443, and every user draws two of six
guards from the relays that pass. If those have a ninth of the capacity, including all of an attacker's 5%, the share of all
users with a hostile guard in their sample rises from 26% to 75%. Blocking UDP would then lead to that guard.
