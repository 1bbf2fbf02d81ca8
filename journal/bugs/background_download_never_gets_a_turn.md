# A background download never gets a turn among stalled ones

**Found by.** The independent review of a58953ad.

**How it showed.** It waited on an idle line, behind 70 downloads without a seeder.

**Cause.** Each new download sorts the queue anew, which puts the stalled ones first again.

**Fix.** Only a newcomer, or a download whose precedence has changed, is placed in the queue. The others keep their order.

**Test.** `test_a_background_download_gets_a_turn_among_stalled_ones_while_others_come_and_go`.

**Cost.** None.

**Failed attempts.** None.
