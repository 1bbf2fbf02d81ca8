# A `catalogue mirror` without a daemon undid an unsubscription

**Found by.** An independent tester of the operator's tools.

**How it showed.** `catalogue unsubscribe` succeeded while such a mirror was waiting for an edition. When that arrived, the
catalogue was followed again.

**Cause.** A mirror stores every pointer that it hears, which subscribes. `unsubscribe` is therefore refused while the home mirrors
that catalogue, but only the mirrors of a running daemon were seen.

**Fix.** A mirror that runs by itself holds a lock file in the home, named by a hash of the link, and `unsubscribe` is refused while
any is held. Without a daemon, `unsubscribe` also reads the daemon's stored mirrors, which would subscribe again at its next start.

**Test.** `test_an_unsubscription_is_refused_while_a_command_mirrors_the_catalogue`,
`test_a_mirror_prevents_an_unsubscription_only_while_it_runs` and
`test_an_unsubscription_is_refused_while_a_stopped_daemon_has_a_mirror`.

**Cost.** A mirror that is killed leaves an empty file in `run` until the unsubscription. An earlier release's command takes no such lock.
