# Opening a lasting link gave its whole catalogue to a gateway's visitors

**Found by.** The independent review of a58953ad.

**How it showed.** After the operator had fetched one cited file of a private catalogue, visitors were given the catalogue's link
and all its collections.

**Cause.** Resolving a lasting link stores the catalogue as a subscription, and the gateway offered every subscription.

**Fix.** Each fetch of a catalogue says whether it subscribes, cites or updates. [The gate](../one-gate.md) keeps a catalogue that
was only cited from visitors.

**Test.** `test_a_catalogue_that_was_only_cited_is_offered_once_the_operator_subscribes` in `tests/daemon/test_reading_room.py`.

**Cost.** A subscription gains an optional flag.

**Homes of release 0.2.0** did not record why they followed a catalogue, so a gateway offers theirs only once the subscription is repeated. At first such a home
was known by its format, which is raised before the records are converted. A crash or a full disk between the two therefore left everything on offer. It is now known
by its stamp, which changes in the same transaction as the records (`tests/upgrade/test_cited_catalogues.py`). A home that has since run 0.3.0 cannot be
told from one that began there, so a home that comes from 0.3.0 is now treated alike. Its gateway offers only its own catalogue and its mirrors' until then.

**Open** in a home that has run 0.2.0, 0.3.0 and 0.4.0 in turn. Release 0.4.0 rewrote every row, and stored a repeated subscription just as an inherited one, so that
home is the same as one that began at 0.4.0. The only cure is to empty every gateway at its upgrade, which we have not done: such a gateway has been showing its
operator those catalogues for two releases.

**Failed attempts.** None.
