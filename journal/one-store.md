# One store for every choice

## The problem

An attack on c5145e2 found 20 defects in half an hour. Eight of them published an excluded file or killed a link that
had been given out, and the round before had found others of the same kind in the same packages. Each was patched within
the hour, but they had two causes that patches do not remove:

- A folder's rules and links were kept twice: in `library.json`, and in a cache that any task could overwrite or erase.
- A request acted first, and was written down afterwards. `publish` stopped the old edition, and only then found out
  whether the new one could be made.

Sequences were also cut into callbacks, and four classes each had their own guard against a result that arrived too
late.

## The design

**A request changes only the database.** `library/library.py` validates it and commits it in one transaction. It starts
nothing.

**What runs is a function of what is committed.** `client/client.py` compares the two, and starts and stops coroutines
until they match. A restart takes the same path as a request, so there is no separate code for resuming that could
disagree.

**One gate gives out files.** `LibrarySnapshot.links_to_serve` lists the links to serve, each with the exclusions in force.
`client/seeds.py` serves a link only after its manifest has been checked against them. A change of exclusions makes a
different offer, so the old one is closed before the request is confirmed. No other code needs to remember to stop
anything.

**Tasks are coroutines** on the host's timers (`host/coroutines.py`). Cancelling one is immediate, so late results
cannot exist.

## Choices that could have gone another way

| question | options | chosen, and why |
|---|---|---|
| When is `share` confirmed, if hashing takes hours? | After hashing; or at once | At once. New exclusions hold from then on. Exclusions that the request *lifts* wait as a proposal until its link is issued, so a request that fails halfway has made nothing more public. |
| Does an exclusion belong to a share or to the files? | Either | To the files. It also holds when a folder above or inside is shared. Naming an excluded folder does not lift that, since a shell's `*` names it too; only `--exclude ''` does. Otherwise `share holdings` would give out what `share holdings/voices --exclude names.csv` had kept in. |
| Who writes? | Only the daemon; or any command | Any command, through the one class and SQLite's lock. Commands work without a daemon, and the Python interface beside one. A node that shares looks at the database every second, which bounds how long another command's exclusion takes to reach it. |
| Columns, or a record in each row? | Either | Records: the same `msgspec` structs as the API takes. Nothing queries across rows, and a record is easy to give a checksum. |
| Trust SQLite with damage? | Yes; or checksums | SQLite does not notice a flipped bit inside a value, or a row that a damaged page no longer counts. So each row has a checksum and each table a sum of them. `tests/library/test_damage.py` flips bits in every byte that is in use. |
| After damage that may have cost rules | Refuse to start; start afresh; or salvage | Salvage, and share no path until its owner states its exclusions, since the lost row may have been a folder above or inside it. Downloads go on. |
| WAL, or a rollback journal? | Either | The journal. WAL needs shared memory, which NFS lacks, or an exclusive lock, which was the cause of "database is locked". |
| How does a download tell rot from an edit? | By size alone; or by size and date | By both, as for a person's own files. With the size alone, correcting one digit in a transcript counted as rot, and a stranger's request to a seeding download was enough to move the correction out of the folder. `store/dates.py` now records each saved file's date. A download that meets an edit stops and names the file. The exception is a file with a second hard link, since the edited version stays in view under that name. |
| asyncio? | Yes or no | No. It has a clock of its own, so the simulator could not run it, and its cancellation arrives a turn late. |

Paths are keyed by a hash of their name only because earlier releases recorded nothing else. The name is added when the
path is next used.

## What went wrong

- **The layer grew.** The aim was fewer than the 6,894 lines of c5145e2, and a review had estimated a saving of 600
  to 900. The patches had taken it to 7,314, and the rebuilt layer has about 8,300, counting `library`. Coroutines
  shortened the tasks less than was expected, since most of their length is states and messages. The database with its
  salvage, the migration, and a docstring for each class are new. The answers to [the attacks](attacking-the-store.md),
  and features such as invitations and descriptions, have since taken it to about 10,800. Two
  more attacks, and a rewriting of the comments, took it to about 13,600. In statements, it went from 4,456 at c5145e2 to
  6,865 and then about 7,300. Count the lines with
  `cat $(find src/lanternfish/{archive,library,client,daemon,api} -name '*.py') | wc -l`.
- **The first attack on the rebuilt layer published an excluded file in eight ways**, none of them through a lost write.
  Each was a rule that guessed what its owner meant: a second `--exclude` replaced the first, naming a folder lifted its
  exclusion, a rename left the patterns behind. There is now one rule: only an empty pattern ends an exclusion.
- **A mirror looked for stalled downloads every second** in the first draft, where it used to look every five. In
  `test_a_slow_mirror_waits_for_long_manifests` that took a slot from a download that had its manifest and was about to
  go on. It looks every five again.

## What it does not do

- On a full disk a change is refused, since nothing is acted on that has not been committed. The daemon keeps 128 KiB in
  reserve for `pause` and `remove`, which are how a person makes room. Another program may take that room in the moment
  when it is free.
- Rules are found by a folder's path, so a folder that is moved starts without any. `library/review.py` notices that,
  and asks before it gives out anything new ([why](asking-first.md)).

## The tests of the 24 defects

The attack on c5145e2 found 20 defects, and a trial by a new user found four more. Paths are under `tests/`.

| defects | tests |
|---|---|
| An update erases the earlier edition; an abandoned update undoes a later one | `store/test_editions.py` |
| A mirror is its own witness; a mirror deletes the last whole copy | `archive/test_last_copy.py` |
| `--exclude` matches nothing | `defects/test_typed_exclusions.py` |
| An exclusion is undone by a restart, lost in a crash, or forgotten silently | `defects/test_exclusions.py` |
| A refused publication, a removed share or a timeout in Python kills links; a daemon announces what it does not serve; "database is locked" | `defects/test_links.py` |
| Stalling seeders starve the manifest | `swarm/download/test_liars.py` |
| A catalogue exhausts memory | `archive/test_search.py` |
| A mirror overruns its disk | `archive/test_catalogues.py` |
| A download is saved but never intact | `manifest/test_parcels.py` |
| A slip of the clock silences an authority | `directory/test_clock_slips.py` |
| `verify` ignores later files; a collection named `saved` breaks it | `archive/test_preservation.py` |
| A huge `disk` kills the daemon | `defects/test_absurd_numbers.py` |
| A repair reverts an edit | `defects/test_repairs.py` |
| Viewing a photo shrinks a download; one file of nine is "Saved" | `defects/test_partial_copies.py` |
