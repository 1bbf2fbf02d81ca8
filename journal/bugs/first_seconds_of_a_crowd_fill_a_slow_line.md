# The first seconds of a crowd fill a slow symmetric line

**Found by.** A developer, who traced the 15 seconds that the test of an arriving crowd leaves out.

**How it showed.** On relays of 5 Mbit/s each way, the first downloads from eight fast seeders added 92 to 591 ms to quiet circuits (p99 of 15 s, seven seeds).

**Cause.** Each seeder's link starts at 80 cells a second, and the line carries 486. A relay limits other relays, and holds users below their starting
rate, only once it has seen its downlink full.

**Fix.** Open. Starting at 48 or 24 cells a second left 119 to 423 and 101 to 306 ms.

**Test.** None yet.
