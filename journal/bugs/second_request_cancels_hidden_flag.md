# A request that another had overtaken reported success

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `second_request_cancels_hidden_flag`, `share --hidden` exited with 0, and its link lacked the
hidden files. A command that waited for a share could also be given the link of a different, later request for the same
path.

**Cause.** A path has one set of pending rules, which a later request replaces, and a waiting command followed the
transfer rather than its own request.

**Fix.** A request whose rules have been cancelled fails when its path is read. A command follows the round in which it
asked, and fails if a different request has taken its place.

**Test.** `tests/client/test_overtaking.py`.

**Cost.** The overtaken request must be repeated. A summary has the new field `round`, which `follow` accepts.

**Failed attempts.** None.
