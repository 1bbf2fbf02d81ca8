# A returning mirror served a redacted collection before it looked for a newer edition

**Found by.** An independent tester of the operator's tools, on real processes.

**How it showed.** A mirror's home and folder were restored. A reader who was waiting for the old link got the excluded file, although the
publisher was online. A mirror that had merely been off did the same.

**Cause.** It seeded its stored edition's collections while it looked up the pointer.

**Fix.** A starting mirror serves no collection until the ring has answered, and any newer edition has arrived or proved unobtainable. It
waits a minute at most, so that silent relays cannot keep it out of service.

**Test.** `test_a_mirror_that_was_away_catches_up_before_it_serves` in `tests/client/test_mirror_duties.py`.

**Cost.** Every start of a mirror takes one lookup longer. [An outage](mirror_that_starts_offline_serves_a_withdrawn_file.md) does not count towards the minute.

**Failed attempts.** None.
