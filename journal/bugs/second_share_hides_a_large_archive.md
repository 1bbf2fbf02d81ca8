# A brief second `share` of one path hid a large archive's collection

**Found by.** An independent tester of the network's core, by reading. It was then shown in the simulator.

**How it showed.** A second command of the same home shared one of an archive's paths, and stopped. Nobody found that collection until the
archive's next renewal, which can take 100 minutes.

**Cause.** A copy's ring slots depended only on its home and its path, so the second command replaced the first one's announcements.

**Fix.** Only one running command of a home uses those lasting slots. Any other uses slots of its own.

**Test.** `test_a_brief_second_command_with_the_same_path_does_not_hide_a_large_archive`.

**Cost.** A command that begins to seed while another is seeding leaves its announcements to expire when it is restarted. Commands of
earlier releases, and those in a home in which no file can be created, do not take part.

**Failed attempts.** None.
