# A download could finish before a storm's harms had landed

**Found by.** The independent review of e2e0ed49.

**How it showed.** By reading. `tests/promises/test_processes.py` requires that every kind of harm strikes. On a busy
machine, a download could be saved before the storm had read its progress, and the test then failed by chance.

**Cause.** A downloader's harms follow its progress, but nothing made the downloader wait for the storm.

**Fix.** A downloader's last disk job, which moves its files into place, waits until its harms have landed. The harms,
their order and the progress at which each is due are unchanged. This is a change to the test's rig only.

**Test.** `test_every_harm_lands_although_the_storm_falls_behind_a_download`, in the same file.

**Cost.** None.

**Failed attempts.** The first version stopped the downloader's event loop at 90%. Events are printed by that loop, so
if one batch of pieces passed both the point of the last harm and 90%, each side waited for the other. One run failed
with a downloader silent at 62%, which fits: a download that stalls by itself goes on printing why it waits. That run's
record was not kept.
