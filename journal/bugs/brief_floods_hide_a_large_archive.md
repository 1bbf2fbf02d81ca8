# Brief floods between a large archive's renewals hid its collections

**How it showed.** A stranger with the link took a topic's four protected slots before the archive arrived. After each of
the archive's renewals, the stranger announced 64 fakes that expired at once. The archive lost its slots, said `sharing`
throughout, and found an almost empty topic at its next renewal.

**Cause.** A seeder learns of competition only when it renews, and only if the topic is full at that moment. An archive of
900 collections or more renews each every 80 minutes.

**Fix.** Partly open. A ring relay now quotes a price for four hours after a topic has overflowed, so the archive's next
renewal makes it renew that collection every 15 s. The first flood after four quiet hours still hides the collection until
that next renewal, for up to 100 minutes.

**Test.** `test_brief_floods_between_a_large_archives_renewals_do_not_keep_it_hidden` in
`tests/rendezvous/service/test_renewal.py`. The test after it shows the open part, as a strict expected failure.

**Cost.** A relay remembers up to 1,024 such topics. Their original seeders renew often for four hours after a crowd has
gone. No format changed, and seeders from earlier releases benefit too.

**Failed attempts.** None was built for the open part. A relay has no way to reach a seeder between announcements, and a
slot that could not be evicted would let the stranger take all 64 for good. Renewing 900 collections every 30 s would take
120 circuits a second.
