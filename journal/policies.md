# Our choices where the protocol leaves one

[The protocol](../docs/protocol.md) specifies only what nodes must agree on. This entry records what our implementation
chose for the rest at 31185487, and why, under the protocol's own headings. The code has the current values, in the
constants that [the last table](#values) names.

## Handshake

The initiator sends two copies of its HELLO, and then larger bursts, up to 28 copies in three seconds. It
gives up after five seconds. Copies after the first four are limited to `late-hello-fraction` of its uplink. Relays
and users connect to an authority *gently*: they send one copy each at 0, 0.5 and 2 s, or just one more after a
COOKIE.

An authority that has `gate-backlog` of cells queued, or whose processor is over `gate-load` busy, ignores even a
HELLO with a cookie, unless it comes from a listed relay or an authority.

A token is a mac of the index under the responder's secret key. It changes every `token-period`, so that tokens which
an attacker has collected soon expire.

## Upkeep

A link with circuits changes keys every `rekey-interval`. A responder agrees to that at most once in
`min-rekey-interval`.

A side sends a PING when its cells have gone unanswered, or a busy link has been silent, for one round trip plus a
timeout. The timeout starts at `min-ping-timeout`, doubles after each false alarm up to `max-ping-timeout`, and is
reset by a CREATE. The link ends after 24 unanswered pings, or after two if it was opened gently. A side answers up to
`pong-rate` pings, and fewer on a link without circuits. Beyond `netblock-pong-rate` from one netblock, it answers
only on links with circuits, and without priority.

To keep its NAT mapping, a user pings a link with circuits after sending nothing for `nat-keepalive`. A link without
circuits sends nothing, and its initiator ends it after `link-idle-timeout`.

## The delay report

A link in use is stamped about every `max-stamp-interval`, or more often. A side that sends without
hearing anything pings, to get a report. Reports steer the uplink estimator
([journal](../journal/access-line.md)), and the uplink serves circuits from a fair queue
([journal](../journal/queue.md)). A side ignores the report and `loss` in a cell that arrives after a cell with a
higher number, because reordering is neither queueing nor loss. It also ignores a report of a queue that is longer
than the time since the stamp was sent, because that report is false or dates from before the clock wrapped.

## Streams

A responder holds at most `max-streams`. It closes one on which no link has sent
within `stream-opening-timeout`, or then for `stream-idle-timeout`, and one that stays full for `stream-stall-timeout`.

A user opens streams only to its download guards and the authorities, and only once no datagram has arrived while two
neighbours have owed an answer for `udp-patience`, or one for `udp-patience-alone`. If it and the authorities have IPv6,
it first tries UDP over that. While it uses streams, it sends each neighbour a cell of random bytes by UDP, at intervals
that double up to `max-udp-probe-interval`. It returns to UDP when the RESET for such a cell arrives.

## The relay list

The *stretch* is the number of relays divided by `large-network`, but at least 1. Some intervals are multiplied by it,
so that routine messages are less frequent in a large network.

## Records

A relay claims a new key after `onion-key-lifetime`, drawn at random.

## Signed lists

If every authority and relay has lost its latest lists, the counter starts lower. A user therefore ignores
the counters when one of two lists of the same network is dated less than `abandoned-list` ahead of its clock, and both
that date and its clock are more than `abandoned-list` after the other list and all its predecessors. It takes the
later-dated list. A relay or authority offers its list to any asker whose serial is that much earlier.

A node puts a newer list to use only once it has written it to disk, unless the disk holds no list at all. It warns after
`list-save-wait`. After `list-stuck`, a relay answers probes as if it were shutting down, and an authority stops voting.

## Messages

A node that has no list asks every authority at once. If the first list to arrive is further than
`stale-list` from its clock, the node neither uses nor stores it until a majority have answered with nothing newer.

After that, a user asks one of its guards every `list-poll` times the stretch, or half as often while it is not
building circuits. A user who neither downloads nor seeds asks nobody. However old its list is, a user contacts the
authorities only if no guard answers in two rounds, nor within `guard-head-start` of a further one. It then tries both their IPv4 and IPv6 addresses, and
it uses IPv6 guards only if IPv4 still gets no answer. From then on it asks each source at its IPv4 address too, and
returns to IPv4 when one answers there. A relay asks an authority when that authority's PROBE names another serial.

An asker keeps a window of parts in flight, using several ASKs. The window starts at 32 parts and doubles every round
trip, up to `max-list-window`. Heavy loss shrinks it again.

A relay gives all its PARTs together at most `list-fraction` of its uplink, and serves the askers' subnets in turn.
The sources that have drawn more than two whole lists in eight hours share one turn.
Only a few parts of routine updates for each source and subnet are sent at once, outside that share. A source that has drawn some
forty whole lists gets little more than one PART for each ASK.

An authority answers BUSY while it has `busy-backlog` of cells queued, except to another authority. It ignores an ASK
while 32 or more cells are queued for the asker's source. A relay that receives BUSY asks up to three listed relays
instead. After BUSY or no answer, a node backs off exponentially, up to `max-list-backoff`. After BUSY, the wait is
randomised, and is shortened if the authority's estimate of its backlog allows. A node without a list then asks only
one authority in each round, until it is served.

A user treats a reachable relay as unlisted if, since the user started, an earlier list had the relay's key,
subnet or family on the other side.

An authority probes each relay every `probe-interval` times the stretch. It repeats an unanswered probe
after `probe-retry`, and stops vouching after `probe-misses` consecutive misses. After every `probes-per-call` probes
it calls the relay again, from a port that is at most `fresh-port-lifetime` old. An unanswered call counts as an
unanswered probe. While the authority is overloaded, or most of its probes fail, it repeats probes only at the normal
interval, and it lengthens that interval if its own uplink has a backlog.

An authority vouches for a new relay after `probation-time`, and immediately for one that has served before. From one
machine, it admits `relays-per-machine` relays at a time, and `arrivals-per-machine` in a day. A relay that was
dropped for not answering may return without counting against those limits, once at the same address and once as
outbound-only.

A relay's *service* time grows while it answers, up to `max-service`, and shrinks `absence-cost` times as fast while
it does not. The authority votes it stable once its service reaches `stable-after`, or half the time since `founded`
if that is less. It then stays stable for as long as it is listed.

Once a badge or gossip message from an address has failed verification, only `forgery-rate` of that address's messages
are verified.

A relay adopts a new IP address, with the same port, when a majority of the authorities reject its current
address as wrong or private, and agree on the address from which they see it.

An authority votes for the lowest of three limits, and never for more than `max-capacity`.

- *The relay's own claim.*
- *Trains*, about every `train-interval`. The limit is `train-slack` times the best rate of up to four trains, or
  `train-slack-at-limit` times that rate if the train nearly filled the authority's own link. A new relay is kept off
  the list for up to `train-wait` until its first train, unless many relays are waiting. Before its first train, its
  limit is `unmeasured-capacity`.
- *Trials*, about every `trial-interval`, using at most `trial-budget` of the authority's own link. The authority
  downloads from itself (sections 5.4 and 6) through a guard, the relay and a rendezvous point, at about half of the
  relay's listed capacity. If less than half of that rate arrives, it compares the rate with that of a *control*
  download through another middle. The limit is the listed capacity times twice the best ratio of up to three trials,
  which gives a factor between 1/32 and 2. Before a relay's first trial, its limit is `untried-capacity`, unless it
  has served for half the time since `founded`.

## Outbound-only relays

A relay applies as outbound-only when a majority of the authorities find its address unreachable, wrong or
private, or find that it has moved to a subnet on the other side. So does one that chose its own side, and has been
refused on both. It keeps sending KNOCKs for its own address, and
closes its standing links once it is listed at that address. A relay that adopted its address from the authorities'
rulings also sends an occasional KNOCK while it is listed, to check that they still see it there.

An outbound-only relay holds links to `anchor-margin` times as many anchors as the rule gives, because users may have
older lists than its own. An idle standing link carries one PONG every `nat-keepalive`, which gets no answer, and
changes keys like a link with circuits. An authority's trial of such a relay uses one of its anchors as the guard.

A downloader uses an outbound-only middle for a share of its rendezvous circuits through each guard. That share is the
capacity of the relays anchored at the guard, divided by the product of the guard's chance of being an anchor, the
network's total capacity and `middle-duty`. It is at most `max-outbound-share`. The middle is chosen among the relays
anchored at the guard, weighted by capacity.

## Agreement

An authority asks the others, and a few relays, for a newer list in every probe interval. After a start, or
three intervals without an answer, it votes only once a majority of the authorities (counting itself) and a relay have
said that they have nothing newer. If no relay answers, all the authorities must say so. It founds a network only after
half a period (and at least 21 s, unless it has kept its state since its key was made), if all the authorities have no list, or after twelve periods a majority, and never once it has seen a list that one of
them signed. It does not vote while some clock disagrees with its own, unless a majority agree and its own has not
jumped forwards in the last two periods. After a jump, and in place of a vote, it shows its time to the others in a
signature for serial 0 and a digest of zeros.

Every GOSSIP is sent four times. Two votes, or two signatures, by one author for one serial are reported
to the operator. A vote contains at most `max-vote-changes` changes. Arrivals and departures come first, and each kind
of change is ordered by `H(serial | key)`. In a large network, an authority votes only once every *n* periods, where
*n* is the stretch rounded down, unless more than `urgent-change` of the relays have arrived or left.

## Paths

For each side, a user samples `guard-sample` guards, weighted by capacity. The candidates are the fastest
stable relays that together make up `download-guard-capacity` or `seed-guard-capacity` of that side's capacity. On the
`seed` side, the relays at one address count for at most `seed-guard-weight`. Stability is ignored while stable relays
make up less than `stable-capacity`. The user uses the first `guards-in-use` guards that work. Each guard is kept for
a random term, between a third and the whole of `guard-term`. Terms and absences are measured from the serials of the
lists. A term ends only if the local clock agrees, unless that clock is earlier than the whole term.

A seeder chooses each guard's middle, weighted by capacity, from the fastest stable relays that make up
`middle-capacity` of all capacity. It keeps the middle for as long as the guard.

Only a change in the list causes a guard or middle to be replaced early. This happens in three cases:

- The relay has been off the list for `relay-absence`.
- The relay is off the list, and fewer than four guards or three lanes remain.
- The total capacity of the guard's side (for a middle, of both sides) has grown to `outgrown-at` times its lowest
  value since the relay was chosen.

A middle that has come to share a family or a subnet with its guard counts as off the list.

After an initial burst, a user chooses at most one new guard, and replaces at most one middle, every
`new-guard-interval`.

A seeder tests a lane by building a circuit along it to a last hop of its own choice. It tests any lane in use that
has had no circuit for `lane-test`, or on which a circuit has failed. If a test fails at the middle after another
failure, the next lane substitutes until it passes one. A circuit to a rendezvous point uses only a lane on which a circuit
has opened within `lane-warmth`, and avoids one on which a build has stalled. A broken introduction circuit is rebuilt
along another lane, and later moves to a lane of its own.

When the link to a guard fails, the user pings it and the next guards. If only others answer, the next guard
substitutes until it answers again. After `spare-delay` with every guard or lane dead, the user pings a second sample of
`guard-sample` *spares*, one at a time. It adds the first to its guards that answers, and that carries a test circuit after
the guards have failed once more. For a seeder, that circuit's middle becomes the spare's.

A downloader spreads circuits over its guards in proportion to the square root of their capacity, and gives fewer to a
guard through which many circuits fail. A seeder weights each lane by its slower relay, and by the rates that its
circuits achieve there. Every other hop is weighted by the capacity that a relay has left after serving as a guard and
in lanes.

## Building

A downloader asks for padding on its circuits to introduction points and ring relays. A seeder has lanes
instead, and never asks.

The originator sends a second copy after `second-create`, and then one every `create-repeat`. While relays
are refusing its circuits, it omits the second copy and retransmits half as often. It gives up after `build-timeout`,
or after `guard-timeout` without hearing from the guard. For a while afterwards, it avoids the hop that a verdict
blamed, or the first hop whose reply was not authentic. However, it stops using a guard only if its own link to that
guard fails. Every circuit is charged to one retry budget, which shrinks when circuits are refused.

A hop gives verdict 3 once it has forwarded four copies, and has received no cell on the next link for
`silent-hop-timeout`. If it has received cells on that link, a middle waits for `middle-timeout`, and a guard for
`extend-timeout`. A relay remembers at least its last `replay-memory` first messages, also across a restart.

## Descriptors

A seeder draws new keys each time that it starts offering a collection, and counts versions from a secret
number. A whole copy keeps its claims (section 5.2) until its machine reboots, so that the new descriptor replaces the
old one. If a downloader's introductions to a seeder keep failing, it accepts whichever version it reads next, because
earlier releases keep their keys and take versions from a clock that may have been set back.

## Topics

A download reads from `reader-count` replicas at once. A seeder repeats each announcement about every
`announce-interval`, or less often if that is needed to keep its total near `announce-rate`. The interval
grows only by doubling, so that it says little about the seeder. The seeder requests a lifetime of
three such intervals, which never exceeds `max-slot-lifetime`. A relay sends up to `pages-per-poll` pages after a LOOK_UP or a POLL. While a topic has few
readers, the relay also pushes changes to them.

A topic is hot when it exceeds `hot-lookup-rate` or `hot-readers`. Once two relays have said so, a reader makes only brief
lookups at the additional relays, for `hot-memory` or until one of those relays has no descriptors. A slow or stalled
download also reads the whole of one replica every `hot-full-read`, unless an additional relay has listed `crowd-seeders`
different seeders since. A seeder announces at
all of the additional relays. A seeder that is neither an origin nor public announces at only two, unless two replicas
have stored its announcement without quoting a price.

Among slots with the same bid, the newest `public-slots` that claim to be public are evicted last. If the topic has
more than three slots, one of those public slots, chosen at random, takes the third place in the reply to LOOK_UP.

## Work

A topic is full at `slots-per-topic`, and an introduction circuit at `waiting-introductions`. In a full
topic, the `senior-slots` that have been held longest cannot be displaced. Anybody can displace a slot whose bid is 0,
starting with the oldest. A topic's price is the median bid among the slots that can be displaced, and at least 1. An
introduction circuit's price is the highest bid that did not fit in its last cell.

An announcement that asks for more than `unreserved-lifetime`, in a topic that is not full, *reserves* its slot until
it is repeated. Other announcements for the topic cannot displace that slot, and do not need to: a full topic admits
them freely until it has `slots-per-topic` slots that are senior or not reserved.

A relay keeps its slots across a restart if they have more than `unreserved-lifetime` left, up to `safe-store`.

When the whole store is full, a new announcement must outbid the newest of eight slots drawn at random, and that
slot's bid is the price. Any seeder that is refused at a price below `token-bid` bids that much. A relay whose store is
fuller than `safe-store` answers 2 instead of 1 for `stored`, which means that a flood could evict the slot. A seeder
repeats those announcements every `announce-interval`, within a second `announce-rate`. One that is not an origin does
the same in a full topic.

A downloader sets alarm once nothing has arrived for a while and it has tried many of the peers that it knows.

Otherwise only an origin bids, or a public seeder that has the whole collection. It bids above the price while two relays are
full and two report an alarm. Without an alarm, it bids above the price only if two relays refuse it, and it has not
been stored at two relays for `outbid-backoff`, or ever. In other cases it bids `token-bid`, and only when the price
is 1 and it has not recently been refused at a higher price. The announcer of a catalogue's pointer bids whenever two
relays are full.

## Introductions and rendezvous points

A seeder whose slots last for ten minutes or more saves its claims, and the label of each descriptor. After a
restart it listens with those claims, and sets `alongside`, since it may be a copy of a seeder that is still running. It
replaces each descriptor when its renewal is due, or at once when an introduction arrives with the old label. It never
answers that introduction. The downloader's lookup brings the new descriptor, and it introduces itself again.

A downloader sends each introduction to two introduction circuits at once, and again after
`introduction-retry`. Introductions that it creates together for one seeder are sent as a bundle. A bundle of more
than two goes to all three introduction circuits. Until a download has a connection, the first copies reuse the guards
and middles of that download's own lookups, and never those of a connection or of another download. While relays are
refusing its circuits, a downloader sends one copy at a time.

An introduction point sends at most `introduction-cell-rate` cells down each introduction circuit, with the highest
bids first. A rendezvous point sends GREETING twice. A seeder that has lost all its introduction circuits announces a
new version of its descriptor as soon as one is open again, which tells waiting downloaders to retry at once.

## Upstream

The downloader marks one arrival in every min(8, 1 + spacing/8), and repeats marks until newer ones
replace them. Each acknowledgement repeats every unconfirmed message. While any message is unconfirmed, the downloader
sends another acknowledgement after half a round trip, backing off to `max-ack-retry`, unless arriving data is about
to trigger one. It sends KEEPALIVE, retried in the same way, until it has received its first cell, and whenever it has
received none for nearly a whole keepalive interval.

## The seeder's duties

A DATA cell below `end` whose bit is clear or absent is declared lost once it is overdue by
`reordering-time`, or by a quarter of the round trip if that is less. The time is judged from the last mark. The
cell's message is retransmitted ahead of new messages, unless a copy is already in flight. When the seeder cannot send
anything new and messages are outstanding, it sends a copy of one as a probe, twice every round trip. After four round
trips without an acknowledgement, the probes back off. About one cell number in `skip-interval` is skipped.

If a cell is acknowledged after it was declared lost, the time by which it was overdue is added to that wait, up to
`max-reordering-time`. Congestion control subtracts the same time from the queueing delay. The addition fades with a
time constant of `reordering-memory`.

At most `max-in-flight` may be unacknowledged. The connection ends when twice that many cells have been sent since the
last acknowledged one, or after `connection-timeout` of silence. [journal/congestion.md](../journal/congestion.md)
describes the congestion controller.

## Hello and greeting

A hello has no forward secrecy, so its request must not depend on what the downloader has or wants. Only a
new download of a whole collection with a small manifest makes such a request. Until it has a connection, it
distributes the six shares of one piece over its introductions to complete seeders. That piece is number 0, or a
random one if the download also seeds. No share is requested while relays are refusing circuits, or under a download
limit.

## Turns

A download begins to ask only while it gets fewer chunks than `overloaded-download`. For a `turn-length`
after it has waited, `slow-download` is the limit instead. It asks only of a peer that it has
measured for four seconds and that has not sent FULL. If it is over ten seconds old and its guards have lately refused
circuits, it asks at once and waits for the answer. It never asks for a manifest, for its last two pieces or for a piece
that a player needs. Nor does it with a download limit, a fixed number of circuits, or a full line of its own. It keeps one
waiting connection, to the peer whose turn is due first, and tries the others again when theirs are due.

A seeder with `n` tokens in line, to which it sends `r` chunks a second, has √(`n r` / 120) places. It has at least
four, a sixteenth of `n`, and two for each `slow-download` of `r`. It adds a secret error of up to 2.5, which changes
about every 20 s. While its own uplink is full, it calls everybody. Collections share the places in proportion to their
tokens, and each has at least one. Within a collection the oldest request goes first, but one that follows a turn
counts as two turns younger. A token keeps its position while it has no connection. Answers go out once a second, and
a quoted wait is 30 s times a power of two.

## Packing

A seeder packs a parcel if that saves 3% of its chunks, and probably takes less time than it saves. It keeps to the same form while a parcel is in demand.

The first chunk to arrive decides a parcel's form. Until then a downloader requests as many chunks as the nearest
recent parcel had. If a peer answers in another form, or a packing proves wrong, the parcel is requested again with
packing forbidden, and from then on peers are asked for different parcels. The only sender of a wrong packing is blamed.
If there were several, the downloader packs the verified parcel itself, and if the label is the same, blames each peer
whose chunks differ. Packing is also forbidden for a parcel's head, and for what is viewed or played as it arrives.

## The downloader's duties

If a parcel that was restored from parity fails verification, nobody is blamed yet. The downloader fetches
the missing data chunks. Once the parcel is correct, the downloader computes its parity, and blames any peer that sent
different parity.

If all the chunks of a wrong block came from one peer, that peer is blamed. If they came from several, the downloader
keeps them, requests the block again from a single peer, and blames each peer whose chunks differ from the correct
bytes. Peers take turns with such a parcel, in the order of their waiting, and each may continue its own copy. Each turn
is timed by the downloader's own clock. A peer's turns grow, but none is longer than any waiting peer's will be.

If a manifest from several peers is wrong, the downloader requests it from one peer at a time, starting with the peer
that has waited longest. A turn ends after a few seconds, or sooner if nothing arrives, and each peer continues its own
copy in its next turn. When memory is short, the start of a copy is kept only as hashes, and is fetched again if the whole
proves right. The downloader never connects again to a peer that it has blamed.

A downloader closes a connection whose seeder leaves too many requests unconfirmed, or sends more than about 30
messages a second other than chunks. It ignores a set that names a parcel beyond the largest possible collection. A
seeder rations INTRODUCE, and when it is full, closes another connection to admit a new downloader.

## Large catalogues

A download reads its collection's own topic first. It also reads `C` while it has no useful connection, from
1 s after the ring has answered, or 4 s if the ring listed a seeder. It uses only the first followed catalogue that lists the link.

## Values

| name | value | on a testing network | in the code |
|---|---|---|---|
| `late-hello-fraction` | 5% | | `link.links.HELLO_RETRY_UPLINK_FRACTION` |
| `gate-backlog` | 0.1 s | | `directory.relay.cache.REFUSE_LINKS_ABOVE_BACKLOG_S` |
| `gate-load` | 90% | | `directory.relay.cache.MAX_CPU_LOAD` |
| `token-period` | 1 day | | `link.acceptor.RESET_TOKEN_PERIOD_S` |
| `rekey-interval` | 10 min | | `link.outgoing.REKEY_AFTER_S` |
| `min-rekey-interval` | 30 s | | `link.incoming.MIN_REKEY_INTERVAL_S` |
| `min-ping-timeout` | 0.5 s | | `link.sealed.MIN_PING_TIMEOUT_S` |
| `max-ping-timeout` | 32 s | | `link.sealed.MAX_PING_TIMEOUT_S` |
| `pong-rate` | 12 a second | | `link.sealed.MAX_PONGS_PER_S` |
| `netblock-pong-rate` | 24 a second | | `link.acceptor.PONGS_PER_NETBLOCK_PER_S` |
| `link-idle-timeout` | 5 min | | `link.outgoing.OUTGOING_LINK_IDLE_TIMEOUT_S` |
| `max-stamp-interval` | 0.1 s | | `link.sealed.MAX_TIMESTAMP_INTERVAL_S` |
| `large-network` | 5,000 relays | 300 relays | `directory.periods.PRODUCTION_TIMINGS.large_network` |
| `max-list-window` | 160 | | `directory.client.request.MAX_WINDOW_PARTS` |
| `stale-list` | 3 h | | `directory.client.client.STALE_CONSENSUS_AGE_S` |
| `abandoned-list` | 3 h | | `directory.consensus.ABANDONED_AFTER_S` |
| `list-save-wait` | 30 s | | `directory.client.unsaved_lists.MAX_SAVE_WAIT_S` |
| `list-stuck` | 1 h | | `directory.client.unsaved_lists.STUCK_AFTER_S` |
| `guard-head-start` | 2 s | | `directory.client.client.GUARDS_HEAD_START_S` |
| `list-poll` | 15 min | 3 s | `directory.periods.PRODUCTION_TIMINGS.follow` |
| `list-fraction` | 10% | | `directory.relay.part_queue.LIST_UPLINK_FRACTION` |
| `max-stream-lag` | 4 s | | `runtime.streams.framing.MAX_LAG_S` |
| `max-streams` | 64 | | `runtime.streams.listener.MAX_STREAMS` |
| `stream-opening-timeout` | 10 s | | `runtime.streams.listener.FIRST_CELL_TIMEOUT_S` |
| `stream-idle-timeout` | 60 s | | `runtime.streams.listener.STREAM_IDLE_TIMEOUT_S` |
| `stream-stall-timeout` | 10 s | | `runtime.streams.carrier.MAX_STALL_S` |
| `udp-patience` | 1.4 s | | `node.tcp_fallback.SUSPECT_UDP_AFTER_S` |
| `udp-patience-alone` | 4.5 s | | `node.tcp_fallback.SUSPECT_UDP_ALONE_AFTER_S` |
| `max-udp-probe-interval` | 30 s | | `node.tcp_fallback.MAX_UDP_PROBE_INTERVAL_S` |
| `busy-backlog` | 0.2 s | | `directory.relay.cache.BUSY_ABOVE_BACKLOG_S` |
| `max-list-backoff` | 2 min | | `directory.client.client.MAX_BUSY_BACKOFF_S` |
| `probe-interval` | 1 min | 3 s | `directory.periods.PRODUCTION_TIMINGS.probe` |
| `probe-retry` | 5 s | 0.5 s | `directory.periods.PRODUCTION_TIMINGS.retry` |
| `probe-misses` | 24 | 16 | `directory.periods.PRODUCTION_TIMINGS.misses` |
| `probes-per-call` | 5 | | `directory.authority.reachability.PROBES_PER_REACHABILITY_CALL` |
| `fresh-port-lifetime` | 10 s | | `runtime.udp.FRESH_PORT_LIFETIME_S` |
| `probation-time` | 5 min | 0 s | `directory.periods.PRODUCTION_TIMINGS.probation` |
| `arrivals-per-machine` | 8 | | `directory.authority.known_relays.MAX_ADMISSIONS_PER_DAY` |
| `max-service` | 8 days | | `directory.authority.history.MAX_WEIGHTED_UPTIME_S` |
| `absence-cost` | 4 | | `directory.authority.history.DOWNTIME_PENALTY_FACTOR` |
| `forgery-rate` | 4 a second | | `directory.forgeries.MAX_BAD_SIGNATURES_PER_S` |
| `max-capacity` | 250 Mbit/s | | `directory.authority.reachability.MAX_LISTED_BYTES_PER_S` |
| `train-interval` | 12 h | 1 h | `directory.periods.PRODUCTION_TIMINGS.measure` |
| `train-slack` | 1.5 | | `directory.authority.bandwidth.BANDWIDTH_CLAIM_TOLERANCE_FACTOR` |
| `train-slack-at-limit` | 4 | | `directory.authority.bandwidth.SATURATED_CLAIM_TOLERANCE_FACTOR` |
| `train-wait` | 5 min | 45 s | `directory.periods.PRODUCTION_TIMINGS.measure_wait` |
| `unmeasured-capacity` | 1 Mbit/s | no limit | `directory.periods.PRODUCTION_TIMINGS.unproven` |
| `trial-interval` | 6 h | 3 h | `directory.periods.PRODUCTION_TIMINGS.scan` |
| `trial-budget` | 10% | | `scanner.scanner.MEAN_SCAN_LINK_FRACTION` |
| `untried-capacity` | 20 Mbit/s | no limit | `directory.periods.PRODUCTION_TIMINGS.unscanned` |
| `max-vote-changes` | 480 | | `directory.authority.votes.MAX_CHANGES_PER_VOTE` |
| `urgent-change` | 1% | | `directory.authority.voting.EARLY_CONSENSUS_CHURN_FRACTION` |
| `anchor-margin` | 1.1 | | `directory.anchors.ANCHOR_GUARD_SURPLUS_FACTOR` |
| `middle-duty` | 20% | | `directory.client.weights.MIDDLE_TRAFFIC_FRACTION` |
| `max-outbound-share` | 90% | | `directory.client.outbound_middles.MAX_OUTBOUND_MIDDLE_FRACTION` |
| `spare-delay` | 15 s | | `node.guard_recovery.SPARE_SEARCH_AFTER_S` |
| `download-guard-capacity` | 90% | | `directory.client.weights.DOWNLOAD_GUARD_CAPACITY_FRACTION` |
| `seed-guard-capacity` | 80% | | `directory.client.weights.SEED_GUARD_CAPACITY_FRACTION` |
| `seed-guard-weight` | 80 Mbit/s | | `directory.client.weights.MAX_SEED_GUARD_WEIGHT` |
| `stable-capacity` | 10% | | `directory.client.weights.MIN_STABLE_CAPACITY_FRACTION` |
| `middle-capacity` | 70% | | `directory.client.weights.LANE_MIDDLE_CAPACITY_FRACTION` |
| `outgrown-at` | 2 | | `directory.client.tenure.REDRAW_AT_POOL_GROWTH_FACTOR` |
| `lane-test` | 90 s | | `rendezvous.service.lane_tester.IDLE_LANE_TEST_AFTER_S` |
| `lane-warmth` | 3 min | | `directory.client.lanes.LANE_STAYS_WARM_S` |
| `second-create` | 30 ms | | `onion.circuit.CREATE_SECOND_COPY_DELAY_S` |
| `create-repeat` | 0.4 s | | `onion.circuit.CREATE_RETRANSMIT_INTERVAL_S` |
| `build-timeout` | 8 s | | `onion.circuit.CIRCUIT_BUILD_TIMEOUT_S` |
| `guard-timeout` | 3 s | | `onion.circuit.GUARD_SILENCE_TIMEOUT_S` |
| `silent-hop-timeout` | 1.9 s | | `relay.forwarding.SILENT_HOP_TIMEOUT_S` |
| `middle-timeout` | 3.5 s | | `relay.forwarding.LIVE_HOP_TIMEOUT_S[1]` |
| `extend-timeout` | 6 s | | `relay.forwarding.LIVE_HOP_TIMEOUT_S[2]` |
| `reader-count` | 3 | | `rendezvous.client.lookup.PARALLEL_RING_READERS` |
| `announce-interval` | 30 s | | `rendezvous.service.announcer.MIN_REANNOUNCE_INTERVAL_S` |
| `announce-rate` | 0.75 a second | | `rendezvous.service.announcer.REANNOUNCEMENTS_PER_S` |
| `pages-per-poll` | 4 | | `rendezvous.relay.descriptor_store.DESCRIPTOR_PAGES_PER_POLL` |
| `hot-lookup-rate` | 5 a second | | `rendezvous.relay.descriptor_store.HOT_TOPIC_LOOKUPS_PER_S` |
| `hot-readers` | 200 | | `rendezvous.relay.descriptor_store.HOT_TOPIC_READERS` |
| `hot-memory` | 5 min | | `rendezvous.client.lookup.HOT_TOPIC_MEMORY_S` |
| `hot-full-read` | 50 s | | `rendezvous.client.lookup.HOT_TOPIC_FULL_READ_INTERVAL_S` |
| `crowd-seeders` | 12 | | `rendezvous.client.lookup.SEEDERS_IN_A_CROWD` |
| `public-slots` | 8 | | `rendezvous.relay.descriptor_store.PREFERRED_PUBLIC_SLOTS` |
| `slots-per-topic` | 64 | | `rendezvous.relay.descriptor_store.MAX_DESCRIPTORS_PER_TOPIC` |
| `unreserved-lifetime` | 3 min | | `rendezvous.relay.descriptor_store.MAX_UNRESERVED_LIFETIME_S` |
| `safe-store` | 29% | | `rendezvous.relay.descriptor_store.MAX_SAFE_STORE_FRACTION` |
| `senior-slots` | 4 | | `rendezvous.relay.descriptor_store.PROTECTED_OLDEST_SLOTS` |
| `waiting-introductions` | 48 | | `rendezvous.relay.introduction_point.MAX_QUEUED_PER_INTRO_CIRCUIT` |
| `outbid-backoff` | 20 min | | `rendezvous.service.announcer.OUTBID_BACKOFF_S` |
| `token-bid` | 64 | | `rendezvous.service.announcer.NOMINAL_SLOT_BID` |
| `introduction-retry` | 3 s | | `rendezvous.client.rendezvous_circuit.INTRODUCTION_RETRY_S` |
| `introduction-cell-rate` | 4 a second | | `rendezvous.relay.introduction_point.MAX_INTRODUCTIONS_PER_CIRCUIT_PER_S` |
| `max-ack-retry` | 4 s | | `transport.receiver.MAX_ACK_RETRANSMIT_INTERVAL_S` |
| `reordering-time` | 30 ms | | `transport.recovery.REORDERING_WINDOW_S` |
| `max-reordering-time` | 1 s | | `transport.recovery.MAX_REORDERING_S` |
| `reordering-memory` | 30 s | | `transport.recovery.REORDERING_MEMORY_S` |
| `skip-interval` | 256 | | `transport.sender.SKIP_CELL_NUMBER_ONE_IN` |
| `max-in-flight` | 16,384 messages | | `transport.sender.MAX_CELLS_IN_FLIGHT` |
| `connection-timeout` | 1 min | | `transport.sender.CONNECTION_DEAD_AFTER_S` |
| `overloaded-download` | 16 a second | | `swarm.download.turn_taking.OVERLOADED_CHUNKS_PER_S` |
| `slow-download` | 40 a second | | `swarm.messages.SLOW_DOWNLOAD_CHUNKS_PER_S` |
