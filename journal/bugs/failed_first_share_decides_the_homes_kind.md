# A first share that fails still makes the home public or hidden

**How it showed.** A public request was accepted, and failed before it issued a link. A hidden share from that home was then
refused, although nothing had ever been served.

**Cause.** The fix for `hidden_link_is_later_served_publicly` records the home's kind when a request is accepted
(`library/roles.py`), and not when its first link is issued.

**Fix.** Open. Recording the kind later also needs a rule for two pending requests of opposite kinds. Meanwhile the mistake
is a refusal and no leak, and its message says how to change the kind.

**Test.** `test_a_public_request_that_issued_no_link_leaves_the_home_free_to_be_hidden`, an expected failure.

**Failed attempts.** None yet.
