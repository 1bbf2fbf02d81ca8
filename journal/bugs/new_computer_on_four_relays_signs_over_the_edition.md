# On four relays, a new computer can sign over the live edition unasked

**Found by.** An independent tester of the last fixes, on real processes.

**How it showed.** All four relays were healthy, and the old computer was online. In 8 of 22 tries, `catalogue publish` on a new computer did not stop, and
a reader got the file that the old one had excluded. That breaks P47. The code from before the last fixes did it in 1 of 10. If the old computer
published with `--public`, it never happened in 10.

**Cause.** No path of a hidden seeder ends at its lane's guard or middle, so the old computer stores its pointer on only two relays. If those are the
new computer's guard and middle, it [asks only the two empty ones](hidden_publisher_on_four_relays_waits_25_s.md), and believes them.

**Fix.** A home that did not make the key [never signs its first edition unasked](../consent.md), whatever the relays say.

**Test.** `test_a_new_computer_on_four_relays_finds_the_edition_whatever_its_lane`.

**Cost.** One question on each new computer.

**Failed attempts.** None was built.
