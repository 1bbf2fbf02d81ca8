# A read by link stayed open for good once the share had a new link

**Found by.** A tester of clients and connectors.

**How it showed.** The response from `/content` neither went on nor ended, and kept one of the 32 connections.

**Cause.** Only a read by a transfer's id asked whether its link still stood.

**Fix.** A read ends when its link has no source: nothing here serves or downloads it, and it may not be looked up.

**Test.** `test_a_read_by_link_ends_when_the_homes_own_link_does` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
