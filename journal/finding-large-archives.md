# Finding a large archive

An announcement is a circuit to each of four replicas, or about 60 kB for a collection. A seeder makes about five
collections' worth a second, and drew new keys at each start. So a restart hid an archive of 5,000 for six minutes and
cost 280 MB, and mirroring 500 collections of 8 kB took 159 s and 138 MB.

## Decisions

| | chosen | rejected, and why |
|---|---|---|
| Descriptors across a restart | Keep the introduction claims and labels, but no key. An old label makes the seeder announce that collection at once. | Keeping the keys needs a durable log of introductions, which a restored backup or a full disk would lose. |
| A copied home | Listens *alongside* the original. | If it replaced the original's circuit, the original would never notice. |
| When a follower asks the catalogue | Only once the link's own seeders have been useless for 1-4 s. | Asking at once saves those seconds, but shows a publisher every listed link that its followers read. |
| Sharing connections | An anthology: one more collection, whose pieces are collections. The pool and scheduler are unchanged. | A connection for each, even introduced over an open one, takes more than the ten cells that 12 MB allows. |
| Opening links at a start | An introduction moves its collection to the front. | Opening all of 10,000 first took over two minutes on the machine below. |
| A mirror's own announcements | Spread over ten minutes, if they came in an anthology. | Made at once, they cost eight times the content. They are only postponed. |

The rejected designs were reasoned about, and not built.

## Measurements

    python -m lab.benchmarks.large_archive 500 --mirror
    python -m lab.benchmarks.large_archive 200 --bare --settle 12

These are single runs on seed 1. All twenty processes shared two cores, of which the host took 40-50%, and up to 13%
of packets were late. **The real times are therefore upper bounds, and mostly show processor cost.** The simulated column
has the same links and whole daemons, and charges nothing for processors.

| | target | simulated | real processes |
|---|---|---|---|
| Publish 500 | | 8 s, 2.7 MB | 29 s, 2.6 MB |
| Publish 1,000, before this change | | | 440 s, 82 MB |
| Publish 10,000 | 40 s for 5,000 | | 496 s, 40 MB, 288 MiB; about half is reading the folders |
| A follower after a daemon's restart, among 500 | 15 s and 10 MB, among 10,000 | 9.4 s, 2.0 MB | 32-34 s, 3.3 MB |
| A bare link after a restart, among 200 | 60 s, among 3,000 | | 21-24 s, 2.8 MB |
| Mirror 500 | 20 s, 12 MB | 18 s, 7.4 MB | 149 s and 20 MB; 192 s and 21 MB |

The real mirror is limited by the store: each copy takes about forty syncs, and the whole run 50 processor seconds. In
that time a quarter of its postponed announcements fall due. One commit for many copies is the next thing to try.

Restarts among 3,000 and 10,000 have not been measured. Running `catalogue publish` again without a daemon is a new
request, which reviews every folder before it serves any. With 10,000 it had served nothing after two minutes.

A wrong guess: at first even a seeder's only collection relied on its old descriptor, and then missed that all four
replicas had died. The first four offers are now always announced. The others notice only when their renewal is due.

## Past the target

`python -m lab.benchmarks.population.beyond` builds a real signed list and ring, and sends no packets.

| relays; collections | 3,000; 10,000 | 10,000; 100,000 |
|---|---|---|
| The list | 241 kB | 801 kB |
| A client's processor time from the list to a first path | 0.10 s | 0.52 s |
| A client's memory for the list, at its peak | 3.2 MiB | 10.7 MiB |
| Slots at a ring relay, with one seeder each: mean; most | 16; 72 | 47; 161 |
| Seeders for each collection at which the fullest relay stops keeping slots for hours | 57 | 26 |

The first fault was found by reading: a seeder compared every descriptor with each new list in one turn of its event
loop. It now takes 64 at a time. The next is the list: 200,000 newcomers need 160 GB, which is 71 minutes of three
100 Mbit/s authorities, and the format ends at 12,000 relays. Neither 200,000 users nor a crowd of 5,000 cold readers
was simulated. [The last such crowd](performance-history.md#the-whole-population-in-simulation) held the list already.
