# A fast relay ran over a small quota, and sent datagrams when it was restarted at rest

**Found by.** The independent check of the promises.

**How it showed.** A relay of 40 Mbit/s with a quota of 30 MB ended at 33.8 MB. When it was started again, it sent three
datagrams, although a resting relay is promised to send nothing.

**Cause.** A relay whose circuits had not drained was muted only once the whole quota was gone, which left nothing for what its
neighbours were still sending. At a start, it was muted by a timer, after its first handshakes had gone out.

**Fix.** Draining may use only half of the reserve. A relay that starts at rest is muted at once. The same scene now ends at 26.7 MB.

**Test.** `test_a_busy_relay_with_a_small_quota_leaves_room_for_what_is_on_its_way` and
`test_a_relay_that_is_restarted_while_it_rests_is_silent_from_the_start`, in `tests/operator/test_volunteer.py`.

**Cost.** If the quota is less than about half an hour's upload, the last circuits may be cut off before they have drained. A relay still
cannot stop others from sending to it, so a quota that is only a few seconds of its line can be exceeded by what it receives.

**Failed attempts.** None.
