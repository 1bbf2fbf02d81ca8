# A download was refused because its disk was full for a moment

**Found by.** The independent check of the promises.

**How it showed.** In the storm with seed 38017, `get` beside a daemon exited with 1 and said to choose another folder.

**Cause.** The daemon's advance check of a destination, and the download's own claim of it, took every error as final. A
full disk was waited out only once the download's folder existed.

**Fix.** Both let a full disk or quota pass, and the download waits at the stage `disk`.

**Test.** `test_a_download_waits_for_room_to_make_its_folder` in `tests/client/test_destinations.py`.

**Cost.** None.
