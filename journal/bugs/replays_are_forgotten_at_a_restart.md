# A relay forgot at each restart which CREATE cells it had seen

**Found by.** The independent review of e2e0ed49.

**How it showed.** Found by reading. After a restart, the previous hop could replay any CREATE of the last week once
more, and make the relay repeat its extension or request.

**Cause.** The onion keys were saved across restarts, but the replay cache was not.

**Fix.** The cache's fingerprints are saved, within five seconds and at the start of a shutdown. The latest 512 are also
written at once to `relay.db-unsynced`, by a thread of their own and without a sync, so a killed process forgets only those that
this thread had not yet written. One part is still open: a power cut forgets the last five seconds, and each of those cells can
be replayed once. A seeder forgot the
introductions that it had answered too. It now has new keys at each start, so it cannot read the earlier ones.

**Test.** `test_a_replayed_create_is_not_acted_on_after_a_restart` in `tests/relay/test_circuit_table.py`. Its case of a
power cut after one second is a strict expected failure. The file is tested by
`test_the_unsynced_value_is_written_while_the_database_is_stalled` in `tests/runtime/test_driver.py`. For seeders, see
`test_an_introduction_does_not_work_again_after_the_seeder_restarts` in `tests/rendezvous/client/test_finding.py`.

**Cost.** Up to 0.5 MB in `relay.db`, under new keys that earlier releases ignore, and one small write every five
seconds while circuits arrive. The unsynced file has 4 KB, and no circuit waits for it.

**Failed attempts.** Saving each fingerprint before acting on its CREATE was built, and measured with the real event
loop and 100 circuits of one hop in five seconds. On a fast disk the median time to build went from 1 ms to 4, and the
bytes written from 63 KB to 2.6 MB. With 200 ms added to each commit, as on a memory card, each hop took 310 ms. With a
disk that stalls for ten seconds, no circuit opened, where all 100 do now. That is worse than the bug, so it was undone.

Refusing every CREATE for ten seconds after a start was built too. It stopped a replay after one second, but not one after
twelve. A time bound that is written ahead fails in the same way: a CREATE has no date to compare with it, and stays valid
for as long as its onion key.

With this CREATE cell, no fix for a power cut can avoid the wait for the disk. A relay that acts before its disk knows of
a CREATE restarts in the same state whether the CREATE came or not, so it must treat a replay as it treats a new cell. It
can only refuse all of them, by erasing its onion key. That was built, and run in the simulator with a real network's
periods between lists. Six relays lost power a moment after a CREATE. The replay was refused in all three seeds, but a download
through them stood still for 872 to 913 s instead of 6, until its users had the next list. Every power cut would take a relay
from its users for that long, to deny an attacker one more answer to a request of a moment that the attacker does not choose.
It was not kept.

A date inside CREATE was weighed, and not built. A relay would refuse dates from before its restart. To refuse only seconds of
honest cells, the date must be exact to seconds, and every hop would then see the error of the user's clock, which links that user's
circuits. A date that all users share, such as that of their list, changes only with the next list, and so costs what erasing
the key costs. Either would change the protocol, and relays would have to go on accepting the undated cells of earlier releases.
