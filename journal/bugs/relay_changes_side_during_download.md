# A relay came back on the other side, and was next to both ends of one download

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `relay_changes_side_during_download` and `sim_relay_changes_sides_during_a_transfer`, a guard of
one end returned at its address with the other `--side`. It had a new key, or its old key after the directories had
restarted. The directories listed it, and the other end of the same download then used it.

**Cause.** An authority remembered sides only by key, and only in memory. A subnet was bound to a side only while some
relay in it was admitted.

**Fix.** The signed list says which side a subnet is on, so the answer survives any loss of disks. Its header has a
table of the subnets that each side has ever had. When a table overflows, at about 66 subnets, a hash of the prefix
decides the side of every new subnet, and the tables keep only the earlier exceptions. Testing networks never use the
hash. Each authority also saves the side of every key, family and subnet that it has seen listed, and checks sides again
when it votes (`directory/authority/sides.py`).

The saved sides are the only record of three things: delisted keys and families, exceptions that do not fit in a table,
and, in a large network, most subnets of second addresses. Many exceptions arise only in a testing network with over 50
relays, or in a network that was large before this change and whose volunteers chose their sides. If a majority of the
authorities lose their disks while such a subnet has no listed relay, they may list it on the other side. The list's header has no room for the whole
record, so users keep their own: [a running user leaves out whatever it has seen on both sides](../users-remember-sides.md).

**Test.** `tests/directory/test_sides.py`. An earlier test required that a wiped relay be listed on the other side. It
now returns on its own side.

**Cost.** Two header extensions add up to 404 bytes to every list, and earlier releases ignore them. They appear once a
majority of the authorities have upgraded. An operator cannot correct `--side` once a relay has been listed. In a large
network, `--side` is refused in half of all new subnets, a family is confined to subnets of its side, and a relay that
moves to another subnet serves as outbound-only half of the time.

**Failed attempts.** Two more header tables were built, with a four-byte hash of each key and family that a side had most
recently listed. They passed the tests for one key and one family, and added up to 400 bytes to every list. But they held
only 100 keys of 300 or of 3,000, so ordinary turnover or an attacker's new keys would empty them, and they did nothing for
subnets. They were removed. No table can be complete for keys and families: the list is the only record that survives such a
loss, earlier releases refuse header extensions beyond 1,024 bytes, and the number of keys has no limit. Nor would it stop an
attacker, who can always take a new key and family in a new subnet.

For subnets, a complete record was built. When the exceptions overflowed their table, the header gained a mask, found by solving one
linear equation for each listed subnet. A subnet's side was the usual one, reversed if the mask and a hash of the subnet had an odd
number of bits in common. For 1,000 subnets that took 130 bytes, and none could change sides after a wipe, where 377 can today. For 3,000 it
would take 380 bytes, in two extensions. But such a record stores no names, so it also reversed 485 of 1,000 subnets that were not
listed when it was made. Those whose relays were only away could then change sides, which is the same bug for relays that are safe today.
Relays of e2e0ed49 derive their side without the mask, and would be refused in those subnets. It was removed.

Deriving every side from the subnet would leave one network of three relays in four
without one of the sides, and would delist relays of existing networks.

## After a restart, and on open circuits

A user forgot the sides at a restart, and kept its open circuits through a relay that it had dropped, while a newcomer could choose that
relay on the other side. The sides are now saved, and the links to such a relay are closed. The test of failed guards dialled the relay
again from an outdated sample, so it now asks only listed relays.

**Test.** `test_a_restarted_user_still_avoids_a_relay_that_has_changed_sides`, and the two tests after it.

**Cost.** A subnet that has changed sides is lost to the homes that saw both, until the network is founded again.
