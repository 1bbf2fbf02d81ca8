# A restored directory served its old list on the word of a damaged colleague

**Found by.** An independent tester of the network's core.

**How it showed.** After a full outage, one of three directories returned from a backup, and another with only its key. The third and the
relays were still down. The first gave a newcomer list 3, although the network had reached list 10. The newcomer had the newest list
within 25 s of the relays' return.

**Cause.** A node without a list has nothing newer either, and that answer counted as a confirmation.

**Fix.** A colleague without a list no longer counts, unless every colleague has answered. The directory otherwise waits for a relay.

Open for a colleague that was restored from a backup too, and for a first relay that is old or empty. Two such directories look just like
two that restarted with their disks intact. Neither votes until a relay or the third directory has answered.

**Test.** `test_a_restored_authority_does_not_serve_on_the_word_of_a_damaged_colleague`, whose case with two backups is a strict expected
failure, and `test_a_restored_authority_serves_its_list_once_every_colleague_has_none`.

**Cost.** A directory that restarts while one colleague is empty and another is down serves a few seconds later, and not at all until some
relay answers. No format changed.

**Failed attempts.** None.
