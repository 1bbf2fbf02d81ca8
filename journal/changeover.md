# The changeover

Nodes hold different relay lists. How do a publisher's and a reader's quorums meet anyway, and how soon does everybody have the next list?

## The problem

A publisher stores its pointer at four of a topic's eight ring relays, and a reader [reads five](silence-is-no-answer.md). That proves nothing unless both mean the same eight.
Nearly every test ran with `--testing`, where all nodes have each list within three seconds. With the real periods, users were up to half an hour behind. When a list
of 8 relays was followed by one of 40, [gateways served withdrawn files and seeders were not found](bugs/gateway_with_the_previous_list_serves_a_withdrawn_file.md).

Faster news shortens that time, but cannot end it: a guard can withhold a list, and a full disk can refuse it. So there are two parts.

## Which relays count

A ring relay ends each answer with its place for that topic. It counts only if it is among the eight under *every* list that it has held in the last 75 s.

Suppose that every relay has a list within 75 s of the first that does. Until the first relay's 75 s have passed, each relay that counts belongs to the old ring, whichever list it holds.
From then on, all relays hold the new list, and each that counts belongs to the new ring. At any moment the publisher's four and the reader's five therefore lie in one set of eight.
The users' own lists play no part. The same 75 s let a running publisher move its pointer before the new relays' word counts.

A ring of fewer than eight needs smaller quorums, which would break this. So a relay also gives the size of its largest recent ring, and counts only in a quorum that would do for that size.
At first it did not count at all for a user whose ring was smaller. A tester showed that every departure from a small network then stopped all catalogues for 75 s. Two relays
that had missed the list stopped them until a directory returned, and so did one relay that the user shunned.

| option | outcome |
|---|---|
| Each answer names its list, and only the same list counts | Not built. Every list would stop all quorums for some seconds, though at 5% churn an hour about one topic in eight has any change among its eight. It also misses a pointer that was stored before the change. |
| Publishers write to both rings, and readers read both | Not built. A newcomer has no previous list, and a publisher who is two lists behind does not know it. |
| A list says when its ring takes effect | Not built. Clocks may be wrong by an hour. |
| Directories let the ring change only slowly | Not built. Four and five of eight leave no slack for even one change, and the ring's order differs from day to day. |
| The relay states its place | Chosen. It shows nothing about the user but its topic's day, which the position implies. A relay that lies removes only itself from the count, as it could by silence. |

The request must name the day. A relay could try all the ring's orders, but among 40 relays it would then be wrongly "among the eight" for about half of the topics.

**A standing answer.** A gateway keeps its quorum through a changeover, since its readers move to the new replicas and hear what is announced there. If two replicas go on saying for
25 s that a newer list has replaced them, the gateway is being kept behind. It then reads the ring again, and gives up its quorum only if four relays no longer count. Two liars cost it
five circuits a minute, and darken nothing.

**A seeder** needs no quorum, but `sharing` must be true. Our first rule let any of the new eight count. A newcomer then failed for 40 s to find a seeder whose relays had become the last
reserves, because a lookup goes there only after the others. Now a relay does not count if a newer list puts it beyond the four replicas.

## How the news travels

A new list brings each directory's probes forward, at 100 a second. A user who has circuits, or wants one, asks its guards in turn every 15 s, over links that are already open.
That question is no round: silence counts against nobody and leads to no directory. Only the answer "I have a newer one" starts a round, which verifies what it gets.

| option | outcome |
|---|---|
| A ring relay's or a peer's hint makes the user ask | Not built. A stranger could then make a hidden seeder send a cell to its guard at will, and the guard has the list as soon as they do. |
| Guards push the news | Not built. It would take 200 cells a second in place of 5,300, but needs state and retries at the guard, and a poll all the same for a user whose line was down. |
| Polls only when the next list is due | Not built for busy users, since it rests on their clocks. A user without any guard does wait for that, as it must ask a directory. |
| Full rounds every 15 s | Not built. Each short outage of a user's line would count against its guards, and two send it to the directories. |

In the simulator, with 16 relays and four hidden seeders on rough links, over three lists:

| | before | after |
|---|---|---|
| seconds until a relay has the list, median and worst | 11 and 46 | 2 and 5 |
| the same for a seeder | 370, and more than a period | 8.5 and 9.5 |
| datagrams that an idle seeder sends in an hour | 5,714 | 5,911 |
| the same for a directory | 2,179 | 2,307 |
| seconds for a cold download of 300 kB, median and worst of 20 | 4.59 and 5.14 | 4.64 and 5.36 |

The download does nothing new before its fifteenth second, and the two columns differ by the luck of their paths.

**At 40,000 users and 3,000 relays,** by calculation:

- If all users are busy, guards get 2,700 questions a second, which is 0.9 for the average relay. The answers take 9 kbit/s of its uplink, or 0.2% of the slowest. Each user
  now fetches every list's difference once, where it used to fetch several together, so those bytes hardly change.
- Each directory sends at most 3,000 further probes a period, over 30 s. Relays fetch once a period as before, at a peak of 100 a second from each directory, in place of 50.
  An overloaded directory brings nothing forward.
- Users with a guard cost the directories nothing. If a list left all 40,000 without one, each directory would get 220 handshakes a second for a minute in each period.
  It admits 500, and answers BUSY beyond its uplink.

## What is left

- After a list that replaces half of a catalogue's ring, its publisher and new followers wait for up to 75 s.
- The proof needs relays to have the list in time. Five relays of one ring that the directories cannot reach, and a reader whose guards are all behind too, still make an old quorum.
- A ring that shrinks to four relays or fewer has no quorum for the old size. A reader then makes do with all in reach, as it always does there.
- A stranger can make a relay sort its ring for six values of each list, which takes about 3 ms each at 3,000 relays.

The storms are in `tests/promises/test_changing_lists.py`. They run whole daemons with the real periods, while the list goes from 8 relays to 40 and back.
