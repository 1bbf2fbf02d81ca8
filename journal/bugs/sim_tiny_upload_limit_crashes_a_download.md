# A tiny upload limit crashes a download

**Found by.** A developer who was tracing [jams](../jams.md), in the simulator.

**How it showed.** Three readers had an upload limit of 64 kbit/s. On five seeds of six, one of them raised `OverflowError` as it encoded its first message to a seeder.
It was not tried with real processes.

**Cause.** Under a limit of 160 kbit/s or less, a circuit postpones its timeouts by moving its starting time forward. It also took that time for the start of the build,
which bounds its round trip. A circuit that opened before the postponed time got a negative round trip, and others got one that was too short.

**Fix.** The round trip is bounded by the time since the build really began.

**Test.** `test_a_tiny_upload_limit_never_gives_a_circuit_less_than_its_paths_round_trip` in `tests/onion/test_circuit.py`.

**Cost.** None.
