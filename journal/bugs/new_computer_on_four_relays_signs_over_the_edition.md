# On four relays, a new computer can sign over the live edition unasked

**Found by.** An independent tester of the last fixes, on real processes.

**How it showed.** All four relays were healthy, and the old computer was online. In 8 of 22 tries, `catalogue publish` on a new computer did not stop, and
a reader got the file that the old one had excluded. That breaks P47. The code from before the last fixes did it in 1 of 10. If the old computer
published with `--public`, it never happened in 10.

**Cause.** No path of a hidden seeder ends at its lane's guard or middle, so the old computer stores its pointer on only two relays. If those are the
new computer's guard and middle, it [asks only the two empty ones](hidden_publisher_on_four_relays_waits_25_s.md), and believes them.

**Fix.** Open. The lookup would have to reach the other two, or the owner be asked. With five relays, any two such publishers should have one in common.

**Test.** The strict expected failure is a case of `test_a_new_computer_on_four_relays_finds_the_edition_whatever_its_lane` in
`tests/client/test_known_issues_with_controls.py`.

**Cost.** None.

**Failed attempts.** None was built.
