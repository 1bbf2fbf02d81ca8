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
and a directory asks a majority for its own before it changes them. Versions for single entries would need no such wait, but a signature each,
and a record of every ban that was ever lifted.

A change is sent at once, so the first vote after it leaves the relay out.
`tests/directory/test_bans.py` requires it to be gone within two lists.

**Found on the way.** A relay answered any probe with its release, although the release is kept out of the list so as not to point
out unpatched relays. A probe without a directory's badge now gets the bare record. The contact travels in the same way.

**`--require`.** A directory that has just started has heard no relay, so it judges by the releases that it last counted, and by its
own. It remembers the requirement that was agreed, since afterwards no older relay is listed, and a service must restart unasked.

**Left.** A change is lost if its directory loses its disk, and makes another change while every colleague that had the first is down.
A retired directory's bans stop counting, and its successor has to be given the file. Circuits that already pass through a
banned relay last until they end.
