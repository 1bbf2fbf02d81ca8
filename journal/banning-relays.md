# Banning relays

**The problem.** Founders could neither see single relays nor remove one. A ban should hold once a majority agree, within two
lists and through restarts, and one directory should not be able to ban alone.

| design | why not, or why |
|---|---|
| A directory stops vouching for what its founder bans | It needs no change to the protocol, since listing takes a majority. But while one of three is down, a lone ban keeps out a relay that is new or has restarted. It also lowers the relay's median capacity, tells the relay that it is banned, and shows the other founders nothing. A banning directory that loses its disk lifts the ban. |
| Bans in the list's header | Every user would fetch them with every list. An extension holds 255 bytes, or 15 ids. |
| Bans in the vote, applied by the merge | A vote's 97 fragments are sized for its 480 changes. The merge cannot see an outbound-only relay's address, only its /16. |
| **Bans as a third subject of gossip** | Chosen. The merge, the vote and the list are unchanged. Each directory saves its colleagues' lists, and refuses a relay only when a majority's entries cover it, so one founder may ban the id and another the subnet. |

**A wrong first design** took each directory's file for the truth, and let one without a file stay silent. A storm showed three faults. A directory
that had lost its file could not withdraw a vote that the others still counted, so one founder's later ban removed a relay. An older file lifted
later bans. And two disks that were lost in turn lifted a ban. Now a list has a version under its author's signature, everybody passes on the newest,
and a directory asks a majority for its own before it changes them.

**That could still lose a change.** A bans while C is down, so B has it. B goes down, C returns, and A loses its disk. A and C are a majority, and neither
knows. A's next change has a higher version, and replaces the first at B too. The mistake is to count a directory that may have forgotten as part of the majority.

| way out | why not, or why |
|---|---|
| Ask every colleague after a start | An old disk looks like an ordinary restart. With one directory down, no restarted founder could ban or unban. |
| Confirm a change only once every colleague has it | The same, without a restart. |
| Sign each change by itself | A signature each, and a record that grows for ever. |
| **Give each target the version of its last decision** | Chosen. A colleague keeps a list that the newer one does not include, and goes by their merger. The author signs that merger when it hears of both. |

Lifted bans share the list's 2,000 places. When one has to go, a horizon rises to its version, so an absent colleague cannot bring the ban back. The longest list grows
from 36 to 54 kB. `ban` always renews its targets' decisions, and an `unban` that is refused with "no ban" records one too, so that answer stays true whatever returns. Both of its tests,
`test_a_change_that_only_an_absent_colleague_has_outlasts_a_lost_disk_and_a_later_change` and `tests/operator/test_lost_bans.py`, play the scene above.

A change is sent at once, so the first vote after it leaves the relay out.
`tests/directory/test_bans.py` requires it to be gone within two lists.

**Found on the way.** A relay answered any probe with its release, although the release is kept out of the list so as not to point
out unpatched relays. A probe without a directory's badge now gets the bare record. The contact travels in the same way.

**`--require`.** A directory that has just started has heard no relay, so it judges by the releases that it last counted, and by its
own. It remembers the requirement that was agreed, since afterwards no older relay is listed, and a service must restart unasked.

**Confirming.** A colleague sends a list back as soon as it has written it through to its disk, and the command waits until a majority have. If too few answer, the change
stands, and the command fails with "saved only here". Undoing it would be no safer, since a colleague may have it already.

**A replaced directory.**

| design | why not, or why |
|---|---|
| The founder copies the file | The earlier design. The ban lapsed if nobody did, and the disk that held the file is often the reason for the replacement. |
| The old bans count until the successor signs its own | Not built. The successor's first ban, of anything, would lift them all. |
| **The successor inherits, target by target** | Chosen. The old decisions count for the seat, dated no later than the handover, so that even a thief's cannot outlast the new founder's `unban`. The old key's lists are accepted for a day, so that the successor can fetch and sign them. |

**Upgrading.** An earlier release signed a bare list of targets. That is read as a decision on each, with a horizon at the list's version, which is what replacing the whole list meant.
Its signature stays valid, so a directory keeps and passes on its colleagues' bans without their signing again.

**Left.** A network with one directory has nobody to confirm to. A fourth directory that replaces nobody starts without bans, so a ban by two then needs a third vote.
