# A publisher's update waited for its own catalogue

**Found by.** An independent tester of the clients.

**How it showed.** In a home that had published and was not serving, Python's `update` never returned, and `catalogue update`
failed.

**Cause.** The home's own catalogue is stored among those that it follows.

**Fix.** An update leaves it out and says so, until the home has subscribed to a later edition from another computer.

**Test.** `test_an_update_does_not_wait_for_the_homes_own_public_catalogue` in `tests/client/test_own_links.py`.

**Cost.** None.

**Failed attempts.** None.
