# A script hid damage to recently published files once their links had been forgotten

**Found by.** The independent review of a58953ad. Its lead about `remove` and exclusions was confirmed by the fixer. An
independent tester of the operator's tools found `service_hides_damage_before_the_first_check`.

**How it showed.** Two files were published. One was emptied, one was lost, and a script shared the folder again. `verify` said
"intact".

**Cause.** Files entered the baseline at the next check, from the links that remained. The limit of 32 links, `remove` and
exclusions all forget links, and a first check took only the latest.

**Fix.** [Each link commits an amendment](../baselines.md) to the baseline. It outlasts the link.

**Test.** `test_a_script_hides_nothing_once_a_folder_has_all_its_links` and
`test_files_stay_in_the_record_when_their_links_are_forgotten` in `tests/client/test_baselines.py`. Also the scene `checking` of
`tests/model`.

**Cost.** That of the amendments.

**Failed attempts.** None.
