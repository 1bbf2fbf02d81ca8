# A mirror with a full disk went on serving a withdrawn collection

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** The archive dropped a collection. The mirror could not store the new catalogue, and served the old one's collections for
good, even after `catalogue update` had put the new one in its home. `list` said only `seeding`.

**Cause.** A mirror could learn of an edition only by saving it in its folder.

**Fix.** If a disk holds up an edition for five seconds, the mirror takes it from its home, or else fetches it into memory, and follows it.
It stores it in the home if there is room. `list` shows the wait.

**Test.** `test_a_full_mirror_stops_serving_what_its_catalogue_withdraws` in `tests/client/test_mirror_room.py`.

**Cost.** The mirror still seeds the earlier catalogue file, and announces that there is a newer one. If the home is full too, a restarted
mirror must fetch the edition again before it stops serving.

**Failed attempts.** None.
