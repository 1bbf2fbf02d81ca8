# An old home lists a download again that an update has replaced

**How it showed.** In two storms over whole machines (seed 39004 at f5c72a4e, and 38016 at 1d790938), a restored daemon listed
an earlier edition's download as `looking`, with fewer verified bytes than it had reported. Nothing was lost or undone.

**Cause.** The update removed that transfer from the home, and the backup still has it. The daemon notices that another
edition has taken its place, but keeps the transfer waiting.

**Fix.** Open.

**Test.** `test_an_old_home_does_not_revive_a_download_that_an_update_has_replaced`, an expected failure. It shows the
revived transfer, but not the fall in its figure.

**Failed attempts.** None yet.
