# New editions

A link names exact bytes, so one corrected file made a new collection. A reader fetched all of it again, into another
folder, and a mirror stored it twice. The aim was that changing 1 MB of 2 GB should move under 5 MB.

## What is fetched

`python -m lab.benchmarks.editions` counts every datagram to and from a new reader, IP headers, the relay list and
circuit building included. These are MB down + up for 2 GB, at seed 1.

| | 1 file | 2,000 files | 20,000 files |
|---|---|---|---|
| Match files by root. Compare a changed file's tree by fetching whole pieces for their proofs. | 9.32 + 2.09 | 5.16 + 0.97 | 5.89 + 0.86 |
| Fetch only the heads of those parcels, and have no endgame for pieces. | 2.01 + 0.54 | 3.16 + 0.53 | 6.45 + 0.77 |
| **Nor for the manifest.** | 2.01 + 0.54 | 2.38 + 0.58 | 3.83 + 0.62 |
| The same, at seed 2. | 1.93 + 0.50 | 2.01 + 0.54 | 3.83 + 0.56 |

We expected the probes to be what cost most. It was the endgame. An update asks for a few pieces at a time, so it is
always at its end, and 2.2 bytes arrived for each that was needed. In a 50 MB file that made 7.73 MB. Keeping only the
part of the endgame that moves work to a faster connection made 4.53, and dropping all of it 3.92. Heads then brought it
to 1.92. The price is time: the update of 2,000 files takes 19 virtual seconds, and took 12 with an endgame for its
manifest.

Matching by root alone would have been simpler, but a corrected header in a 2 GB recording would cost 2 GB. A new
message for a file's row of hashes would save round trips, but old seeders would not know it. Any seeder serves the
first chunk of a parcel.

**What still misses.** The manifest is fetched whole, at about 83 bytes a file. With 50,000 files it is 4.15 MB, and the
update moves 6.84 + 0.74. So the aim holds up to a little over 20,000 files. A mirror still has an endgame for
manifests, which makes its limit lower. An insertion in a large file shifts all that follows it, which is then fetched.

## Which edition

Reusing any file that the reader has would tell a seeder what the reader has. Even "the download of the same name" is
too much, since the link's author chooses the name: a supposed edition of the maps could call itself `leaks`, and both
probe and replace that. So the name is settled before the manifest is seen. `--update` takes the folder's only download,
and otherwise asks for `--replace NAME`. A mirror goes by catalogue and name.

The page once offered an update for any download of the same name, and so moved one archive's `Manuals` away for
another's. The program now goes only by catalogues. Each subscription remembers the links that it has stopped listing,
and what their entries list now. We also considered noting the catalogue in each transfer, but a `get` without a daemon
stores no transfer, and neither do the downloads of existing homes have such a note. The price is that a reader does not
know from which catalogue a link was taken. So if two have listed it, nothing is offered unless they agree.

## Editions that never finished

One corrected file ends the old link, and with it every download of it. An update therefore also copies from the drafts
of its name. It compares their trees as it does a changed file's, and treats a missing piece as a difference.

- *Read the old download's ledger,* which has the proofs. That needs no seeder, but only for unchanged files, and the
  ledger may be locked by the command that is still waiting.
- *Move the drafts instead of copying them.* That needs no room for two, but a crash or a mistaken update would then
  cost the old download its pieces.

At first the old draft was simply deleted afterwards. The model test showed that it can hold the last copy of a complete
file, so such files now go to the `replaced` folder.

**What still misses.** Small files share pieces. If the new edition packs them differently, a piece is fetched again
unless all its files had arrived. A mirror copies only from editions that it had finished.

## When the newest catalogue cannot be had

A reader used to accept no edition below the newest pointer that it had seen. A mirror therefore could not pass that
pointer on, or nobody could have subscribed while the publisher was away. Now an older edition is accepted, but never as
the newest. Whoever can keep a reader from the newest edition gains that the reader sees an old one, marked as such.

A reader that already holds an edition falls back too, if that is an advance. Otherwise the mirror's second pointer would
keep it from an edition that it used to get. A replaced key is never fallen back on, since a thief may hold it. So if
the first edition of a new key is lost, new readers have no catalogue until its publisher returns.

## Taking the old one's place

- *Exchange the changed files in place.* No copying, and no room for two. But a crash leaves a mixture of editions under
  the name, which no link describes.
- *Hard-link the unchanged files into the draft.* A draft is written in place, so mending it would write to a file in
  view.
- **Copy into a draft, and exchange the whole by two renames.** Chosen: from the draft on it is an ordinary download. It
  needs room for both editions until it ends, and between the renames the name is absent. The two renames have since
  become [one exchange](bugs/killed_update_hides_saved_copy.md), where the disk can do that.

The earlier edition's record leaves before the new files appear. Otherwise, after a crash, `verify` would hold them to
the old manifest and undo the update. Cutting the power at every step found one fault: deleted duplicates came back,
since their folders had not been synced.

## Storing a mirror's files once

Moving unchanged files to the new edition would break the old one, and a mirror promises to delete nothing. Reflinks
would be best, but ext4 and NTFS have none. So once the new edition is saved, each file that is still identical in both
becomes a read-only hard link. The new name is linked to the old file, and not the reverse, so that a third edition
joins the same one. Rot then reaches every edition at once, and each finds it by its own manifest. `--disk` still counts
each edition in full.
