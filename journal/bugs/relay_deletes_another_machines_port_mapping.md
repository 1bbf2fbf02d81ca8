# A relay that was refused its port deleted the owner's mapping

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Found in [the fix that lets a relay start without its mapping](relay_starts_before_its_router.md). If
the router had given the port to another machine, the relay ran anyway, and asked the router to delete that mapping when
it stopped.

**Cause.** Closing assumed that the port had been mapped, which used to be true of every relay that had started.

**Fix.** A relay deletes the mapping only if the router granted its latest request.

**Test.** `test_a_relay_that_was_refused_the_port_leaves_its_owners_mapping_alone` in `tests/operator/test_upnp.py`.

**Cost.** None.

**Failed attempts.** None.
