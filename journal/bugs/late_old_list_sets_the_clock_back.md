# A late copy of an old list put a right clock back by days

**Found by.** An independent tester of the network's core.

**How it showed.** Three days into an outage of the directories, a seeder's guards had one old list, and a relay then returned with
the next. The seeder said `sharing`, but nobody found it until it was restarted. Every clock was right.

**Cause.** [The correction of clocks](sim_wrong_time_zone_hides_collections.md) took a list for new if a source had just had nothing
newer. The seeder then announced only for the day of that list.

**Fix.** Putting a clock back is provisional until fresh lists have confirmed it three hours later. Meanwhile a seeder announces
for its own clock's day too. A provisional correction is undone when a source has nothing newer than a list that seems 80 minutes old.

**Test.** `test_a_late_copy_of_an_old_list_does_not_hide_a_seeder_whose_clock_is_right`, and
`test_a_clock_stays_put_back_in_an_outage_only_if_lists_had_gone_on_arriving`.

**Cost.** A seeder whose clock really is ahead announces up to twice as much for three hours after each start, and whoever has a link
can see its wrong day for that long. A reader whose clock is ahead loses the correction if the directories stop within those hours,
as it would by a restart, and is told about its clock. No format changed.

**Failed attempts.** None.

**A gap in that fix.** Seeders of the earlier release announce only for their own clock's day, so a reader that was misled in the same way missed
them. While a correction is provisional and seeders are wanted, every other visit of a lookup's moving circuit now goes to the local clock's day.
A seeder that was found only there is invited under that day (`test_a_reader_that_a_late_list_has_misled_downloads_from_a_seeder_of_the_earlier_release`).
A ring relay that has the link can thus see the wrong day of a reader whose clock really is ahead, for three hours after it starts.
