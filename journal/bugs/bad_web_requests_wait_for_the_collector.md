# Some refused web requests were freed only by the garbage collector

**Found by.** A developer, who tried thirteen ways of closing a stream and ten bad requests with the collector off.

**How it showed.** Three of the requests, such as one with `Upgrade: websocket` and no key, left the stream's TLS state in memory. A relay runs
no full collections, so whatever had outlived the young generations stayed.

**Cause.** The WebSocket library chains its errors. The earlier fix cut one reference to the outer error, but an inner error's traceback
also led to the stream.

**Fix.** Closing a stream removes the tracebacks of the whole chain, which replaces the earlier fix.

**Test.** In `tests/runtime/test_streams.py`: `test_no_web_request_leaves_anything_for_the_collector` and
`test_every_way_of_closing_a_stream_frees_it_without_the_collector`. `tests/promises/siege_on_sockets.py` now sends such requests, fills every
place for streams, and weighs their sockets.

**Cost.** None.

**Failed attempts.** None.
