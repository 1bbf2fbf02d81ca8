# A lost record is no first visit

## The problem

A path without an inventory gets one from its present files. That is right for a new collection, and hides every loss in an old one whose record has
gone. Four scenes ended so: [a flipped bit](bugs/one_flipped_bit_in_the_home_makes_verify_record_damage.md), [a move after an
upgrade](bugs/moving_a_disk_forgets_what_0_3_0_only_checked.md), a symbolic link that was [pointed at another collection](one-place.md#what-it-costs), and a
home that was restored from before a share. The home could tell that it had lost something, but not at the place where the check looked.

## The options

Only the last was built.

| option | why not |
|---|---|
| After any damage, refuse every first check | It never ends, since nobody can say when the last lost place has been visited. Every new collection would need `--accept`, which teaches people to give it unread. |
| Keep a second copy of each inventory, or a mark for each, outside the database | A file and a sync for each of 40,000 collections, and a second record to move. It does nothing for the homes that exist. |
| At each first check, search the log for the path | A collection that was only shared is not in it, and 40,000 first checks would each read it. |
| Rebuild the inventory from the cache of hashes | The cache follows every link, so it has the truncation that a script has shared. |
| **When records may have been lost, mark each place of which there is a trace but no record** | Chosen. |

## The design

A mark is an empty file whose name is the record's key, so it outlasts further damage, and names no path. A salvage and the adoption of a copy make
marks before they commit, and so does a record that follows a symbolic link. Four traces are independent of each other:

| trace | has |
|---|---|
| The damaged file's own bytes, where each row has its key twice | Any place, unless its page has gone |
| The names of the caches of hashes | What was shared or checked, unless the owner has deleted them |
| The logs of checks | What was checked |
| The record beside the home | What was shared |

A marked place reads as a lost inventory, which checks already refused. Sharing it again does not end that. A declared move takes the loss along, and
leaves the old place new.

## What is left

A place is taken for new if every trace has gone. That is so for a home that is restored from before the place's first check, unless the place was also
shared and the record beside the home has survived. The check then says `recorded`, and never `intact`.
