# A published redaction was reported as damage after a script had added a file

**Found by.** The independent review of a58953ad.

**How it showed.** Every check failed, and `--only '*'` planned to bring the unredacted text back.

**Cause.** A person's edits counted only if a check ran while that link was the latest.

**Fix.** [Each link commits an amendment](../baselines.md) to the baseline. Checks apply them in order.

**Test.** `test_a_persons_changes_are_named_and_outlast_a_scripts_link` in `tests/client/test_baselines.py`. For an upgraded home,
`tests/upgrade/test_baselines_survive.py`.

**Cost.** That of the amendments.

**Failed attempts.** None.
