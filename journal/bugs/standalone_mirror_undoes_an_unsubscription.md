# A `catalogue mirror` without a daemon undoes an unsubscription

**Found by.** An independent tester of the operator's tools.

**How it showed.** `catalogue unsubscribe` succeeded while such a mirror was waiting for an edition. When that arrived, the
catalogue was followed again.

**Cause.** A mirror stores every pointer that it hears, which subscribes. `unsubscribe` is therefore refused while the home mirrors
that catalogue, but only the daemon's mirrors are recorded in the home.

**Fix.** Open. No fix has been tried. Stop the mirror before you unsubscribe.

**Test.** `test_an_unsubscription_is_refused_while_a_command_mirrors_the_catalogue` is a strict expected failure.

**Cost.** None.
