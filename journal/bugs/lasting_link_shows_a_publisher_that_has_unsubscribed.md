# A lasting link showed a hidden publisher that had unsubscribed from its own catalogue

**Found by.** An independent tester of the clients.

**How it showed.** `files` looked the catalogue up through the downloading side.

**Cause.** The home kept off the network only if it held an edition.

**Fix.** Without one, the link is refused.

**Test.** `test_a_publisher_that_has_unsubscribed_does_not_look_its_own_lasting_link_up` in `tests/client/test_own_links.py`.

**Cost.** None.

**Failed attempts.** None.
