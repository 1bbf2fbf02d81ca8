# An upgraded seeder crawled beside relays of 0.2.0

**Found by.** An independent tester of [grants](../grants.md), before their release.

**How it showed.** With relays of 0.2.0 at 10 Mbit/s, a seeder that upgraded fell from 9.1 to 2.6 Mbit/s, for good.

**Cause.** A user's link kept to a tenth of the relay's listed rate until a grant came, and those relays send none.

**Fix.** A link without a grant may send twice its average over the last second. The rule does not ask why no grant has come.

**Test.** `test_a_user_reaches_its_full_rate_although_no_grant_comes` in `tests/link/test_relay_lines.py`.
