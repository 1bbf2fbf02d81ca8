# Deleting and replacing a person's files

For deleting code, and the lines in each package, see [the size of the source](size.md).

An adversarial check of c5145e2 found three ways to destroy files, and a trial as a new user found that a repair undid
an edit. Five modules each had their own idea of when a file could go, and each defect was one of them trusting weak
evidence.

| What was trusted | How it failed |
|---|---|
| A Merkle root, without a size | BEP 52 hashes leaves and inner nodes alike. The two hashes below a root, taken as a file of 64 bytes, have that root. An edition of such files made `--update` delete the originals |
| "Some seeder served 16 pieces" | The seeder was the same daemon, mirroring a second catalogue from the same files |
| "A seeder claims every piece" | An honest seeder claims a piece until it fails to read it. The lost file was one piece of 574, so a sample of 16 missed it 97% of the time |
| "It differs, so it is damaged" | It was the archivist's correction |

## One function

`store.removal.delete_if_copy_exists` now does all deleting and replacing of files that have been in view. It deletes only with one
of two proofs, and otherwise moves the file to `.lanternfish/replaced`, or leaves it where it is.

| Caller | Proof | Without proof |
|---|---|---|
| An update, for each earlier file | A duplicate in the new edition. Both files are read again | It stays aside |
| A mirror that stores a file once for two editions | A duplicate in the earlier edition. Both files are read again | It keeps its own bytes |
| A mirror that makes room | Another seeder has served every piece, and the file still matches | It stays |
| A repair, or a download that finds damage | None is possible | It is moved aside |

Drafts and records go through `discard`, which refuses any path outside our own hidden folders, and anything in
`replaced`. `tests/store/test_removal.py` reads the source, and fails on any other deletion or overwrite outside a short
list of modules, each with its reason. It goes by names, so it catches a slip and not an author who means to evade it.

Our first version synced the folders after moving a file aside. The test that fails each disk operation in turn rejected
it: when that sync failed, the file had moved and the store still believed it to be in view. The rename is now the last
step, and callers sync.

## What proves another copy

| Option | Traffic for a 20 GB collection | Verdict |
|---|---|---|
| 16 random pieces | 4 MB | Misses a lost small file nearly always |
| One piece of every file | Up to 256 KiB a file | Finds lost files, but not rot or a hole in a large one |
| Every piece, from any seeders | 20 GB | Two damaged copies and a liar's claim would pass, and no whole copy would be left |
| **Every piece, from one seeder** | 20 GB | Chosen |

These are calculated, not measured. A mirror deletes about 6% of its disk a day at most, so the proof at most doubles
what it downloads once it is full. The larger cost is that the copy is not served while the proof runs. A seeder that
falls two minutes behind 20 kB/s fails, and four are tried, so each hostile one can add eleven days for 20 GB, but only
by serving the real data.

"Another seeder" took four rules, because each of the first three left a way through. `tests/archive/test_last_copy.py`
and `tests/archive/test_copies.py` have the cases.

1. Our own keys do not count.
2. A copy that a second mirror serves from the same folder is marked, and neither mirror deletes it.
3. Another home may share the very same files under keys that we cannot know. So the copy is renamed for the length of
   the proof.
4. A seeder's cache holds 24 MiB, and served a whole small collection after one of its files was gone. So a seeder
   clears a collection from its cache when a new downloader arrives. Seeders of earlier releases do not.

A deletion that a crash interrupts is finished at the next start without a new proof, so that a copy is always whole or
gone.

## When a repair asks

Rot leaves a file's size and date alone, and almost nothing that a person does to a file leaves both. So a check mends
such a file by itself, and reports every other change, a removal included, until it is told `--repair` or `--accept`.
The dates come from the cache of hashes. If that is lost, everything asks.

A download has no recorded dates, and there the size alone decides: an edit of a download that keeps its size is undone,
with the edited file kept and named. A download that is being seeded also still restores any file that it finds changed,
and says where the changed one is.

A scheduled check no longer restores a missing file unless it was scheduled with `--repair`. We accepted that, since the
file may have been withdrawn on purpose, and restoring it would publish it again.

## Two suspicions, both right

- **A catalogue could defeat `--disk`.** Room was reserved from the catalogue's own count of files, and none for
  folders. Three hundred files of one byte, listed as one, take 1.2 MB in blocks of 4 KiB and were accepted under a
  limit of 600 kB. Refusing whatever exceeds the catalogue's figures would also refuse honest collections with deep
  trees. So a download is admitted if its manifest's footprint fits beside the other copies.
- **Three trickling seeders held all three slots,** since any chunk counted as progress. Taking turns strictly would
  make honest large downloads reconnect and audit their pieces again every turn. So only a download that stays under 50
  kB/s for ten minutes makes way.

Both are in `tests/archive/test_mirror_limits.py`.
