# A seeder that had slept contacted a directory, although its guards answered

**Found by.** The independent review of e2e0ed49.

**How it showed.** Hidden seeders slept for two days, and then showed their addresses to the directories. So did 13 of 40
users whose own lines had been down for between ten seconds and 35 minutes, and a user whose first three guards were
dead while its reserves were not.

**Cause.** A user whose list seemed more than a day old asked the directories as well as its guards. After two silent
rounds it asked both at once, even if its line had come back meanwhile. Only failed circuits brought in the reserves.

**Fix.** A user asks the directories only if it has no list, no guards, or no answer from any guard. The age of its list
does not matter. In every round the guards have two seconds to answer first, and a silent round brings in the reserves
as a failed circuit does. One of the 40 users still reached a directory, which is possible whenever a line returns in
the few seconds for which its user is asking them.

**Open.** That remainder is an expected failure in `tests/directory/test_keeping_guards.py`. No fix is possible.
Compare a user whose guards have all gone with one whose line is down. Neither receives anything, so both send the same
datagrams at the same times. The first must at last send one to somebody who is not its guard, or it never gets the list
that replaces them. The second then sends it too, and its line may have returned the instant before. Testing the line at
some other relay or server would only show the address to that one instead. The chance can be made small, and is: a user
asks for a few seconds at a time, and the pauses double up to 15 minutes.

**Test.** The two tests of users and authorities in `tests/directory/test_keeping_guards.py`.

**Cost.** Guards that all collude can keep a user on an old list. They already see all of its circuits. Falling back to
the directories, and so to IPv6, takes two seconds longer. After an outage of its own line, a user who was building no
circuits may contact its reserve guards, as 8 of the 40 did.

**Failed attempts.** None.
