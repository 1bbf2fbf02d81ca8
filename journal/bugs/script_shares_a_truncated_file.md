# A script's `share` gives a truncated file a new link

**Found by.** A review of the open bugs.

**How it showed.** In a home without exclusions, and a folder that no catalogue lists, the damage goes out with only a warning. Checks go on reporting
it.

**Cause.** [Edits are asked about](../consent.md) only where a catalogue or an exclusion is at stake.

**Fix.** Open. `lab/experiments/asking_about_shrunk_files.patch` asks about any file that has become shorter, unless a check has accepted it, and adds
`--working-folder` to let such files out. It passes its own test. But it changes what many others rely on: in the nine files that were run, six tests
still failed after the rig of `test_baselines.py` and four of its cases had been given the flag. Each has a script share a shortened file. Time ran
out before the slow tests and the model could be run with it.

**Test.** The strict expected failure `test_a_script_gives_no_link_to_a_truncated_file` in `tests/client/test_known_issues.py`.

**Cost.** With the patch, a script that shares a folder in which files get shorter needs the flag.

**Failed attempts.** Two narrower rules were rejected unbuilt. Asking only if the file is a prefix of its old version needs hashes that the home has
only for whole pieces. Leaving the file out of the link would give the same files different links.
