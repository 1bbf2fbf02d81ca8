# A hidden seeder with a tiny upload limit said `sharing`, but delivered almost nothing

**Found by.** An independent tester of the network's core.

**How it showed.** With `--upload-limit 50kbit`, a hidden seeder delivered 38 of 300 kB in 240 s. In the simulator, with round trips of
80-300 ms and 1-5% loss, none of four such downloads had finished after 400 s. Without delay or loss, three of four took 254 to 354 s.

**Cause.** That limit allows four cells a second. On a testing network, the seeder spent them all on pings, announcements and requests for the
list, even with no reader. Late answers then caused retransmissions and new circuits, and only 71 of 918 cells carried data. The page and the
daemon's API refused limits below 80 kbit/s, but the flag, the environment and `settings.toml` did not.

**Fix.** `share` and `catalogue publish` refuse a flag below that minimum. At 80 kbit/s the same download took 89 to 129 s, and at 100 kbit/s 61 to 66 s,
on three seeds. A line that is really slower than that is not suitable for seeding.

A lower limit is still obeyed if it comes from the environment or `settings.toml`, or is given to `daemon`, `get --seed` or `catalogue mirror`. A count of every
cell then showed a congestion collapse, and not mere upkeep. Handshakes and requests for the list were repeated while their first copies still waited, until 256 handshakes stood
ahead of everything else. The estimator alone asked for up to seven pings a second. So under a user's limit of 160 kbit/s or less:

- No handshake, request for the list, CREATE or circuit's ping is repeated or given up while the node's own queue holds cells.
- The estimator sends no pings, since no report could lower the rate.
- Introduction circuits are pinged, and descriptors renewed, a quarter as often.

| seconds for 300 kB, on seeds 1 to 4 of the test's scene | 80 kbit/s | 50 | 40 | 30 |
|---|---|---|---|---|
| before, or with only the estimator's pings gone and announcements limited (seed 1) | | never announced | | |
| handshakes and requests for the list also wait (seed 1) | | 38 kB in 240 | | |
| rarer upkeep too | 63, 71, 70, 72 | 155, 166, 165, 157 | | one announced |
| **circuits' timers wait too** | | 131, 171, 131, 128 | 198, 209, 261, 272 | all announced, none done in 600 |

Below three cells a second, or about 35 kbit/s, a seeder cannot deliver. It reports `waiting`, and says to raise the limit.

**Test.** `test_an_upload_limit_that_leaves_nothing_for_transfers_is_refused` and `test_a_low_upload_limit_in_the_settings_stops_no_command`.
`test_a_hidden_seeder_still_delivers_at_the_lowest_upload_limit` checks that the minimum is high enough.
`test_a_hidden_seeder_delivers_below_the_lowest_recommended_upload_limit` was the strict expected failure, and passes unchanged.
`test_a_seeder_whose_upload_limit_can_serve_nobody_says_so` checks the reason.

**Cost.** A script that gives `share` or `catalogue publish` a lower limit must raise it. Under such a limit, a seeder notices a dead introduction circuit
up to 15 s later, and its introduction points can tell from its pings that it has a low limit.

**Failed attempts.** The first fix refused a lower limit everywhere. An independent tester showed that a home with `upload-limit = "64kbit"`, which
had downloaded 2 MB in 38 s, could no longer run `get`, `verify`, `files` or its daemon after the upgrade (`old_home_with_a_low_upload_limit_is_refused`).
That broke P23, and was worse than the bug.

The seeder's upkeep was also cut, at 50 kbit/s, with round trips of 80-300 ms and 1-5% loss. The table gives the seconds that 300 kB took on four seeds,
where the test allows 240. No change was enough, and the last two would slow the discovery of a dead guard, so none was kept.

| change | seconds |
|---|---|
| none | all over 400 |
| It asks for the list only once a minute | 337, and three over 400 |
| Its links wait 4 s longer before they ping a silent neighbour | 267, 317, 358, 369 |
| Both | 221, 233, 299, and one over 400 |
