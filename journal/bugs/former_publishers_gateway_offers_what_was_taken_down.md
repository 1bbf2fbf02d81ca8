# A former publisher's gateway offered what had been taken down

**Found by.** A tester of mirrors and takedowns.

**How it showed.** The key moved to a laptop, which excluded a photograph. The old server stopped seeding, but its gateway went on
showing the name, the cover, the preview and the original.

**Cause.** A gateway exempted the home's own catalogue from its watch, since the publication watched it. But nothing told the
gateway what the publication had heard.

**Fix.** A gateway watches every catalogue that it offers, goes dark for its own as for any other, and fetches another computer's
edition. It offers its own only if that is public, so the watch gives away no hidden publisher.

**Test.** `test_a_former_publishers_gateway_obeys_the_computer_that_has_taken_over` in `tests/client/test_restrictions.py`.

**Cost.** Three more circuits. After a start, visitors wait a few seconds for the ring's answer about the home's own catalogue
too. While its line is down, the gateway still offers an edition that it signed itself.

**Failed attempts.** None.
