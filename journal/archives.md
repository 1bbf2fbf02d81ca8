# Catalogues, fixity and bags

These choices were made by argument. None of them is on the path of a download, so none was measured.

## Where the newest edition is announced

A catalogue needs one mutable thing in a network of immutable ones. The edition itself is an ordinary collection,
so only a signed pointer of 108 bytes is new.

- *A new relay service that keeps the highest version for each key.* Old pointers could never crowd out the new.
  But relays would learn each catalogue's key, and it would need its own replication, rotation and defence against floods.
- *Ask a seeder over a channel.* No change to relays, but a whole rendezvous for each look, and one answer at a time.
- **Put the pointer in an ordinary announcement slot.** Chosen: relays do not change, and it inherits the daily
  positions, the encryption and the bidding for places. `Finder` became a `Lookup` of any signed record.

The price is that old pointers can sit beside the new. A reader asks three ring relays, waits four seconds after the
first answer, and takes the highest. Versions are times and not a count, so a publisher who restores an old backup
still outranks itself. Where that is not enough (a replaced key, unchanged holdings, a clock that was once far ahead),
the publisher finds out by reading the ring before it announces, provided that the newer pointer is still there.

The highest version seen is synced before its edition is fetched. Otherwise withholding the new edition would be
enough to keep a reader on an old one unawares. Someone who has seen nothing can still be given an old edition while
the publisher and all honest mirrors are away. An expiry date would stop that, but would also kill the catalogue
of an archive that has closed, which is when its mirrors matter most. So the date is always shown.

## Replacing a key

- *The last edition names a successor.* A thief could name one too, and would then have the readers for good. It is no help with a lost key.
- *Each edition names a spare key in advance.* Readers would look in two places for ever, and a newcomer with the old link could still be misled.
- **The link's key stays offline, and signs deeds for working keys.** Chosen: a deed fits in the pointer's padding, and with its
  generation in the high bits of the version, the rule "only ever higher" revokes old keys with no new state.

The lasting key itself cannot be replaced, and one that was stolen before it was moved away is still stolen. A reader who has seen no
edition by the new key can be given the thief's, as it can be given any old one.

## Repair on the side

`get` mends pieces in place, under its lock, once it has copied a changed file aside. `verify` cannot rely on that: the collection may be an original with no
ledger, or be held by a running seeder, and its "damage" may be an edit. So it downloads to the side, starting from the
good pieces when their proofs can be had, exchanges files by renaming, and keeps the old ones. It needs room for the
damaged files. If a running seeder holds the ledger, those files are fetched whole.

Its test found that a folder replaced by a symbolic link let a repair move a file from outside the collection. The
folders are now checked before anything moves.

## Bags

A bag is a copy made by `lanternfish bag`, and not a flag of `get`, because what is under `DIR/NAME` must be the
collection and nothing else. The copy is checked against the manifest before `bagit` vouches for it. A bag is validated
when first shared and not at every start, so that one rotted file does not take the whole bag off the network.

`bagit` does not decode `%25`, which RFC 8493 asks for in names that hold a percent sign. We read both
spellings. A bag of ours with such a name declares version 0.97, in which it is written plainly: as 1.0 it would be
wrong either for `bagit` or for the RFC.
