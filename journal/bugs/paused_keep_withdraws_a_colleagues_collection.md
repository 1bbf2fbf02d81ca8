# A paused `--keep` undid a colleague's edition

**Found by.** A tester of the round.

**How it showed.** In `paused_keep_withdraws_a_colleagues_collection`, it dropped an added collection, or listed one that had
been taken down.

**Cause.** The command sent the expanded paths, without the edition from which they came.

**Fix.** The request has `kept_from`, which the accepting transaction checks.

**Test.** `test_a_command_that_was_paused_does_not_keep_an_outdated_list` in `tests/client/test_scope_of_requests.py`.

**Cost.** The overtaken command must be repeated.

**Failed attempts.** None.
