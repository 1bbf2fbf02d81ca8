# Two homes said that they start at login, and one did

**Found by.** The independent review of e2e0ed49.

**How it showed.** Turning the setting on in a second home silently turned it off for the first.

**Cause.** All homes wrote the same entry, and each reported its own stored setting.

**Fix.** Each home has its own entry, named by a hash of its path, and the setting reports whether that entry exists. An
earlier release's entry counts for the home that it starts, and is replaced when that home's setting changes. The Windows
uninstaller removes every home's entry.

**Test.** `test_each_home_starts_at_login_by_itself_and_says_only_what_is_true`.

**Cost.** The entries have new names.

**Failed attempts.** None.
