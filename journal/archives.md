# Catalogues, fixity and bags

These choices were made by argument. None of them is on the path of a download, so none was measured.

## Where the newest edition is announced

A catalogue needs one mutable thing in a network of immutable ones. The edition itself is an ordinary collection,
so only a signed pointer of 108 bytes is new.

- *A new relay service that keeps the highest version for each key.* Old pointers could never crowd out the new. But
  relays would learn each catalogue's key, and it would need its own replication, rotation and defence against floods.
- *Ask a seeder over a connection.* No change to relays, but a whole rendezvous for each look, and one answer at a time.
- **Put the pointer in an ordinary announcement slot.** Chosen: relays do not change, and it inherits the daily
  positions, the encryption and the bidding for places. `SeederLookup` became a `DescriptorLookup` of any signed record.

The price is that old pointers can sit beside the new. A reader asks three ring relays, waits four seconds after the
first answer, and takes the highest. Versions are times and not a count, so a publisher who restores an old backup
still outranks itself. Where that is not enough (a replaced key, unchanged holdings, a clock that was once far ahead),
the publisher finds out by reading the ring before it announces, provided that the newer pointer is still there.

The highest version seen is synced before its edition is fetched. Otherwise withholding the new edition would be
enough to keep a reader on an old one unawares. Someone who has seen nothing can still be given an old edition while
the publisher and all honest mirrors are away. An expiry date would stop that, but would also kill the catalogue
of an archive that has closed, which is when its mirrors matter most. So the date is always shown.

## Replacing a key

- *The last edition names a successor.* A thief could name one too, and would then have the readers for good. It is no
  help with a lost key.
- *Each edition names a spare key in advance.* Readers would look in two places for ever, and a newcomer with the old
  link could still be misled.
- **The link's key stays offline, and signs deeds for working keys.** Chosen: a deed fits in the pointer's padding, and
  with its generation in the high bits of the version, the rule "only ever higher" revokes old keys with no new state.

The lasting key itself cannot be replaced, and one that was stolen before it was moved away is still stolen. A reader
who has seen no edition by the new key can be given the thief's, as it can be given any old one.

## Repair on the side

`get` mends pieces in place, under its lock, once it has copied a changed file aside. `verify` cannot rely on that: the
collection may be an original with no ledger, or be held by a running seeder, and its "damage" may be an edit. So it
downloads to the side, starting from the good pieces when their proofs can be had, exchanges files by renaming, and
keeps the old ones. It needs room for the damaged files. If a running seeder holds the ledger, those files are fetched
whole.

Its test found that a folder replaced by a symbolic link let a repair move a file from outside the collection. The
folders are now checked before anything moves.

## Bags

A bag is a copy made by `lanternfish bag`, and not a flag of `get`, because what is under `DIR/NAME` must be the
collection and nothing else. The copy is checked against the manifest before any checksum vouches for it. A bag is
validated when its bytes first get a link or a baseline, and not at every start, so that one rotted file does not take the
whole bag off the network. [Bags and people's text](bags-and-text.md) has the rules.

`bagit` does not decode `%25`, which RFC 8493 asks for in names that hold a percent sign. We read both
spellings. A bag of ours with such a name declares version 0.97, in which it is written plainly: as 1.0 it would be
wrong either for `bagit` or for the RFC.

## When the disk changes under a link

An outside check showed `verify` calling damage intact in four ways, a seeder that never recovered from five seconds
without its disk, and a published link killed by one `.DS_Store`. Each had taken a path for the thing that was once
there.

**Links.** A restart used to read the folder afresh, and serve whatever link came out.

- *Leave out `.DS_Store` and its like.* The list has no end, and a bag that names one would reach readers invalid.
- **Record each link that is given out.** Chosen. A daemon's restart keeps to its link. Sharing again makes the link
  that any machine would, and also serves each earlier one whose files are all part of it. One that was hidden stays
  hidden.

A link that itself includes a `.DS_Store` still suffers when that file is rewritten. The owner is told, as for any edit.

**Rot or edit.** Size and date cannot tell two scans from one zip apart. The inode's time of change alone would bless
rot after a `chmod`, and its number alone would after each mount of exFAT. So a change in either has the file read
again, and different bytes count as an edit only if both changed, or if they are the bytes of another known file. That
can still be wrong, for a file overwritten in place with its date put back, so `--accept` no longer repairs anything.
The price is that `share` reads a whole exFAT disk again after a remount. A daemon's restart does not.

**Damage is not for ever.** A seeder reads its damaged pieces again every 30 seconds, or at one a second if there are
more.

**Intact.** Any path that was not recognised as a download became its own baseline. Now a damaged record, or a download
above or anywhere below, is a refusal; names are taken as their folder spells them; every file that is there is checked,
whatever the `saved` marks say; and a first check with no link to go by says `recorded`.
