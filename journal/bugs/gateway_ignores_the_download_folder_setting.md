# A gateway ignored the setting for the download folder

**Found by.** An independent tester of the clients.

**How it showed.** Its operator's page proposed `~/Downloads`.

**Cause.** The `gateway` command lacked two of the daemon's options.

**Fix.** Both commands share them.

**Test.** `test_a_gateway_heeds_the_daemons_settings` in `tests/cli/test_gateway.py`.

**Cost.** None.

**Failed attempts.** None.
