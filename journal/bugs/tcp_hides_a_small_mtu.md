# A stream hid that the line drops large packets

**Found by.** An independent tester of the core.

**How it showed.** On a line that dropped packets over 1,200 bytes, `doctor` said only that nobody answered, and `get` said for good that TCP was being tried.

**Cause.** TLS's short handshake passed, so a stream opened. It swallowed the short probes that measure the MTU, and counted as a success.

**Fix.** Only cells go over a stream. A stream that closes without having carried one counts as a failure, until some datagram arrives.

**Test.** In `tests/runtime/test_streams.py`: `test_a_probe_of_the_paths_mtu_goes_by_udp_although_a_stream_is_open` and
`test_a_stream_that_opens_and_carries_nothing_counts_as_a_failure`. The tester's scene now holds.

**Cost.** None.

**Failed attempts.** None.
