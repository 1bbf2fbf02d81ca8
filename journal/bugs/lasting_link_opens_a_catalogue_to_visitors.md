# Opening a lasting link gave its whole catalogue to a gateway's visitors

**Found by.** The independent review of a58953ad.

**How it showed.** After the operator had fetched one cited file of a private catalogue, visitors were given the catalogue's link
and all its collections.

**Cause.** Resolving a lasting link stores the catalogue as a subscription, and the gateway offered every subscription.

**Fix.** Each fetch of a catalogue says whether it subscribes, cites or updates. [The gate](../one-gate.md) keeps a catalogue that
was only cited from visitors.

**Test.** `test_a_catalogue_that_was_only_cited_is_offered_once_the_operator_subscribes` in `tests/daemon/test_reading_room.py`.

**Cost.** A subscription gains an optional flag. Release 0.2.0 did not record why it followed a catalogue, so those that it cited
still count as subscribed, and the changelog tells operators to look through them.

**Failed attempts.** None.
