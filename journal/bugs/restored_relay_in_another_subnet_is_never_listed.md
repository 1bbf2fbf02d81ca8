# A relay's key that was restored in a subnet of the other side was never listed again

**Found by.** An independent tester of the operator's tools.

**How it showed.** A relay had moved to a subnet of the other side, and served as outbound-only. After it was restored from `relay.key` alone, as the
guide advises, it was refused with either value of `--side`, and with none.

**Cause.** Its key was on one side and its subnet on the other. A relay applied as outbound-only in that case only if `relay.db` said that it had served.
A relay behind NAT never tried the other side at all.

**Fix.** Without `--side`, a relay that is refused on both sides applies as outbound-only, and tries the other side if that is refused too.

**Test.** `test_a_key_that_is_restored_in_a_subnet_of_the_other_side_serves_as_outbound_only`.

**Cost.** None.

**Failed attempts.** None.
