# Directories with starved uplinks delisted live relays

**Found by.** A tester of the core.

**How it showed.** The uplinks of two directories fell to 16 kbit/s for three minutes. The next list had 8 of 14 relays, although all were up. Cutting the two off altogether lost none.

**Cause.** A missed probe counted whenever the directory had heard from anybody, which shows only that its downlink works.

**Fix.** A miss counts only if one of the directory's own polls, to colleagues and relays, has been answered within 1.5 s in the last 75 s. That is less than the two minutes after which a relay is given up.

**Test.** `test_directories_whose_uplinks_are_starved_blame_no_relay`.

**Cost.** A directory that gets no prompt answer from anybody drops no dead relay until it does.
