# A restored home signed over a newer edition, and published a file that had been excluded since

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `restored_home_signs_over_newer_edition`, the folder had changed since the backup, so the new
edition was the newest and nothing stopped it. A restored daemon also went on serving its old links after it had noticed
a newer edition.

**Cause.** The publisher asked the ring only after it had signed.

**Fix.** A home that has a key asks the ring before it signs, and records what it hears. While a newer edition than its
own is known, the publication's links are not served, and a new edition is signed only if its request was confirmed with
a list of all its files, or waived the question. From then on the home counts as having excluded something.

A daemon also asks at each start, before it serves any link of a path that is, contains or lies inside one of its
collections. While a newer edition is known, a plain share of such a path is not served either, until it is repeated and
all its files are confirmed.

**Test.** The tests of restored homes and daemons in `tests/client/test_other_editions.py`.

**Cost.** An edition is no longer signed while the network is unreachable. The lookup replaces the one after signing, so
it adds no time. A thief's edition stops the owner's own seeding of the catalogue's collections until the owner
publishes again. After each start, a publisher's collections wait for the lookup, which takes four seconds more than the
first answer from the ring. A path's record has one more optional field.

**Failed attempts.** Stopping only the publication's links, once the lookup had ended, still served the withdrawn file
during the lookup, and for ever through a share of the same folder. Holding back only the seeds let a share that was
requested during the lookup issue a link and then fail. The model found that this link's files later counted as given
out, so such a request now waits for the lookup before it issues one, and its approval lapses with the next edition.

**A gap in the fix.** A share that a newer edition had put in doubt was served again, unasked, once the owner published
something else or unsubscribed, because the doubt went with that edition. Such links now end first, and the owner must
share again and confirm (`test_a_share_that_a_newer_edition_put_in_doubt_stays_in_doubt`).

**Two more gaps.** A share that had been approved before the doubt arose, and had yet to issue its link, issued it once the
newer edition was forgotten. Damage to the library's record of editions or catalogues ended the doubt too. In both cases
the paths are now held until a later request confirms them
(`test_a_request_that_was_pending_when_a_doubt_arose_gives_out_nothing`,
`test_damage_to_the_record_of_editions_does_not_end_a_doubt`). So after such damage, any publisher must confirm its files.
