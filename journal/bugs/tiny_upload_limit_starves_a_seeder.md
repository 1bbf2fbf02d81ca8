# A hidden seeder with a tiny upload limit said `sharing`, but delivered almost nothing

**Found by.** An independent tester of the network's core.

**How it showed.** With `--upload-limit 50kbit`, a hidden seeder delivered 38 of 300 kB in 240 s. In the simulator, with round trips of
80-300 ms and 1-5% loss, none of four such downloads had finished after 400 s. Without delay or loss, three of four took 254 to 354 s.

**Cause.** That limit allows four cells a second. On a testing network, the seeder spent them all on pings, announcements and requests for the
list, even with no reader. Late answers then caused retransmissions and new circuits, and only 71 of 918 cells carried data. The page and the
daemon's API refused limits below 80 kbit/s, but the flag, the environment and `settings.toml` did not.

**Fix.** All of them have that minimum. At 80 kbit/s the same download took 89 to 129 s, and at 100 kbit/s 61 to 66 s, on three seeds.
A line that is really slower than that is not suitable for seeding.

**Test.** `test_an_upload_limit_that_leaves_nothing_for_transfers_is_refused`. `test_a_hidden_seeder_still_delivers_at_the_lowest_upload_limit`
checks that the minimum is high enough.

**Cost.** A command or daemon that has a lower limit in its settings no longer starts, even if it only downloads. It names the setting and the minimum.

**Failed attempts.** None.
