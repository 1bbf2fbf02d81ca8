# A first share that failed still made the home public or hidden

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A public request was accepted, and failed before it issued a link. A hidden share from that home was then
refused, although nothing had ever been served.

**Cause.** The fix for `hidden_link_is_later_served_publicly` recorded the home's kind when a request was accepted.

**Fix.** The kind is recorded when the first link is issued, and in any case before anything is seeded. Until then, a
running command or a request that the daemon has stored keeps out the other kind, and the refusal says which transfer to
remove.

**Test.** `test_a_public_request_that_issued_no_link_leaves_the_home_free_to_be_hidden`, and the last test in
`tests/client/test_public_or_hidden.py`.

**Cost.** None.

**Failed attempts.** None.
