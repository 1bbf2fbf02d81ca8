# What can strangers make a relay hold?

**The problem.** Every table had a limit, and with all of them full a relay weighed 200 MiB. But each limit was
chosen alone, from what an entry usually weighs. Strangers who made each entry as heavy as they could took a relay
to 307 MiB, where 256 is promised. `python -m tests.promises.siege` is that attack.

## Where it went

Resident MiB after each phase, with 5,100 strangers and 3,000 honest relays:

| phase | before | after | what was heavy |
|---|---|---|---|
| idle | 40 | 40 | |
| 21,000 announcements | 69 | 63 | |
| links and 5,800 introduction circuits | 139 | 110 | each cipher is 1.4 KB, and each empty deque 0.8 |
| new keys, never used | 158 | 119 | two more ciphers for each link |
| stamps never echoed | 189 | 136 | 48 marks in a dict were 8.5 KB |
| a link to each listed relay | 207 | 150 | |
| half-open handshakes | 216 | 153 | two ciphers each |
| the list, asked for 32 times at once | 293 | 175 | a deque keeps up to 16 blocks that it has used: 8 KB a flow queue |
| peak in a flood, with the socket's queue | 307 | 184 | |

## What we did

**Entries are lighter.** A flow queue is a list. Marks are packed, in 0.9 KB. A cipher is made by the first authentic
cell that needs it, and a link without circuits lets go of its own. One end of an idle link was 8.0 KB, and is 3.9
(300 links in the simulator, by `tracemalloc`, plus the ciphers that it cannot see), so 3,000 of them take 11 MiB.

**There is one budget**, `host/budget.py`. Each table has a share and a weight, and its limit is their quotient. The
program takes 42 MiB, the tables 166, the socket buffers 32, and 16 are left for the allocator. To fit, announcements
fell from 20,000 to 16,384, and cells held for links that are opening from 4,096 to 2,048. Reading the code for more of
the kind found three things, which no attack has yet been written for: outgoing links had no limit but the list's
12,000, a mirror counted its documents and not their bytes, and a dict keeps its size when its entries go.

**The relay weighs itself** twice a second (`operator/memory_usage.py`). From 208 MiB to 224, the limits on links,
circuits, queued cells and announcements fall to an eighth. The largest holders lose circuits, idle links close, the
longest flow queues are cut, and announcements stop growing. The siege never gets that far, so we ran it once with those
marks lowered to 112 and 128. The process stopped at 123 MiB, where it would have reached 176, and still carried 1,536
circuits.

## What we did not do

- **Shed until the process is small again.** Python seldom gives memory back, so that might never end. The room depends
  on the size alone. The price is that a relay which has once grown keeps lower limits for a while. At first that
  lasted [until it restarted](bugs/limits_stay_low_after_a_flood.md).
- **Allow 5,120 circuits.** It was tried, and the siege looked much better, for the wrong reason: the table was full, so
  the circuits that would have opened 3,000 outgoing links were refused. The siege now checks that its links opened.
- **Shorten the queue.** It is 24 MiB, but [2,000 circuits](crowd.md) may each have eight cells spared in it.

## What it costs

Nanoseconds, the best of 15 loops, in two runs on a shared machine:

| | before | after |
|---|---|---|
| seal and open a cell | 2227, 1935 | 1894, 1998 |
| queue and serve one, in a flow queue of 8 | 522, 496 | 476, 484 |
| in a flow queue of 500 | 563, 566 | 649, 634 |
| in a flow queue of 8,000, which only a flood makes | 574, 560 | 1232, 1307 |
| a stamp and its echo, at most 50 a second on a link | 1980, 1901 | 2443, 2485 |

## Later: hops keep no ciphers

With old lists, introductions and a full socket, the siege came to 198 of the 200 MiB that its test allows. The two
ciphers of each hop were 14 MiB of that. A hop now makes one for each cell, which takes sealing or opening a cell from
0.97 microseconds to 1.62 (the best of 15 loops, in two runs on a shared machine). Links still keep theirs. With the whole
queue of introductions full as well, the siege comes to 189.5 MiB, with 7,704 links and 5,392 circuits. It came to 187 while
its strangers shared 21 subnets and evicted each other's links, so each now has its own.

The hops' share was not reduced. What the ciphers left of it also covers the records of IPv6 households, which came later. There is
at most one for each hop that the table can hold, and with the table full, each weighs 262 bytes by `tracemalloc`, or 1.6 MB in all.

## Later: grants and leases

With grants, leases and the list of former guards, the siege came to 202.4 MiB. Two things were changed, and the limit of 200 was not.

- The list of former guards made every relay import the whole `store` package. It is now imported when a seeder adds a guard, which
  takes an idle relay from 43.8 MiB to 42.0.
- The budget counted 1,216 bytes for an announcement, but 16,384 of them took 22 MiB, which is 1,408 each. With the true weight, the
  same share holds 14,149. The part that is saved and leased rose from 25% to 29%, so it still has its 4,096 places, and a saved
  store opens whole.

The first guess was that the objects of grants, one for each link, were the cause. Their weight was not measured. Lighter links and
topics would give the 2,235 places back, and were not tried.

## Later: the replay cache is an array

On a crowded machine, the same siege came to 198.8, 199.1 and 199.9 MiB, which is too near the limit for a test that must always pass. The replay cache's two sets of
integers took 6.6 MB when full. As sorted arrays they take a twelfth of that, and hold the same cells. A new CREATE costs 4.5 microseconds there instead of 0.9, beside the 250 of its
handshake, and a relay with a full cache starts a quarter of a second later. The cache's share of the budget was not reduced. The siege then came to 193.6 and 195.1 MiB.
