# The design journal

One entry for each decision that could have gone another way: the problem, what was tried, the figures with the
commands behind them, and what went wrong. An entry's figures are those of its day.
[docs/performance.md](../docs/performance.md) has the current ones.

| entry | the question |
|---|---|
| [baseline](baseline.md) | How did the first version that worked perform? |
| **Links and circuits** | |
| [links](links.md) | How does a link keep floods out, and notice a death without chatter? |
| [narrow-paths](narrow-paths.md) | Small cells for everybody, or cut them up where a line is narrow? |
| [hybrid-handshake](hybrid-handshake.md) | How does a post-quantum handshake fit one small packet? |
| [queue](queue.md) | In which order do cells leave, so that a crowd delays nobody? |
| [governor](governor.md) | How does a node learn its uplink's real rate? |
| [cell-cost](cell-cost.md) | Where does a cell's processor time go? |
| [thin-flows](thin-flows.md) | And with many links, or too few cores? |
| [circuit-building](circuit-building.md) | Build a circuit in one pass, or hop by hop? |
| [crowd](crowd.md) | What goes wrong with 2,000 circuits on one relay? |
| [pauses](pauses.md) | Why does a relay pause, and what holds a seeder's memory? |
| [relay-memory](relay-memory.md) | What can strangers make a relay hold? |
| **Channels** | |
| [congestion](congestion.md) | How fast may a channel send, when loss says nothing and feedback is old? |
| [loss-recovery](loss-recovery.md) | Repair losses at the ends or at each hop, and with copies or with a code? |
| [downlink](downlink.md) | How do a dozen channels leave room for the rest of the household? |
| **Directories** | |
| [relay-list](relay-list.md) | How do three directories agree on one list, and get it to everybody? |
| [home-lines](home-lines.md) | What can a relay behind NAT do, and how does it find that out? |
| [capacity](capacity.md) | How are relays measured, cheaply, when they may lie? |
| [ring](ring.md) | How is the ring kept unforeseeable, without seeders and readers ever disagreeing? |
| [path-weights](path-weights.md) | How are paths drawn so that all relays fill at one pace? |
| **Finding seeders** | |
| [rendezvous](rendezvous.md) | How few round trips lead from a link to a channel? |
| [floods](floods.md) | How does a real seeder stay findable among fakes? |
| [side-channels](side-channels.md) | How is a guard hidden from a peer who times links and round trips? |
| [lanes](lanes.md) | Why does a seeder use each guard with one middle, and when are guards drawn again? |
| **Attacks** | |
| [cryptography-review](cryptography-review.md) | What did a second reader find in the cryptography? |
| [keys](keys.md) | What can a recording yield later, and what does a forged cell do? |
| [fuzzing](fuzzing.md) | How is code behind the encryption fuzzed, and what broke? |
| [checking-promises](checking-promises.md) | Do the promises hold when everything fails, and can the checks fail? |
| **Downloading** | |
| [scheduling](scheduling.md) | Which channel is asked for which chunks, and when? |
| [start](start.md) | How does a first piece arrive in four seconds instead of ten, and is an erasure code worth having? |
| [fleet-size](fleet-size.md) | How many channels should a download take? |
| [multipath](multipath.md) | Which one controller holds the peak, without any report of load? |
| [ordering](ordering.md) | Short and old downloads go first when relays are full |
| [retry-budget](retry-budget.md) | Why did overload end in collapse, and what stops it? |
| [rules-off](rules-off.md) | Which of the swarm's rules earn their keep? |
| [going-round-trouble](going-round-trouble.md) | How is a dead or slow relay left behind? |
| **Content** | |
| [manifests](manifests.md) | How can a piece be checked with nothing but the manifest? |
| [store](store.md) | Which order of writes survives a power cut? |
| [archives](archives.md) | How are catalogues kept current, and damaged files repaired? |
| [editions](editions.md) | How does a new edition cost only what has changed, and safely replace the old? |
| [cheaper-bytes](cheaper-bytes.md) | Mirrors, shorter paths or caches: how can a byte cost the relays less? |
| [downloader-paths](downloader-paths.md) | Should a downloader have fresh middles, lasting ones, or none? |
| [deleting](deleting.md) | What proof is enough to delete or replace a file, and when must a repair ask? |
| [mirrors](mirrors.md) | What should a mirror with a small disk hold, and how can it know? |
| **On a person's machine** | |
| [daemon](daemon.md) | What makes a download start quickly, alone and in the daemon? |
| [descriptors](descriptors.md) | How does a daemon seed 2,000 collections within 256 descriptors? |
| [first-start](first-start.md) | How does a newcomer get a network, and how are collections described? |
| [reading-room](reading-room.md) | How are a stranger's files shown safely, without saving them, in a page that stays quick? |
| [web-page](web-page.md) | How is the page built, and a recording played while it downloads? |
| [library](library.md) | How does the page search, publish and check collections, and what is left out of one? |
| [other-systems](other-systems.md) | How do the promises hold on Windows and macOS? |
| [stalling-seeders](stalling-seeders.md) | How long can seeders that spoil or withhold a manifest keep a reader from an honest one? |
| **At scale** | |
| [many-machines](many-machines.md) | What broke with 3,000 relays and 40,000 users as real processes? |
| [honest-crowds](honest-crowds.md) | How do hundreds of seeders share a topic, and thousands of newcomers a directory? |
| [overload-at-scale](overload-at-scale.md) | With processors that can be overloaded, do 3,000 relays survive a rush, and the loss of half of them? |
| **The code** | |
| [upgrades](upgrades.md) | How do releases of different ages share a network, and a disk? |
| [one-client](one-client.md) | How does every command get the same client, with or without a daemon? |
| [one-store](one-store.md) | How is it made impossible to forget an exclusion, or to act on a request that is then refused? |
| [attacking-the-store](attacking-the-store.md) | What did each new attacker find in the rebuilt layer, and what were the causes? |
| [asking-first](asking-first.md) | When does a request stop and ask before it gives out a file, and why not always? |
| [model-based-test](model-based-test.md) | How do we search for the sequence of requests and faults that loses or leaks a file? |
| [names](names.md) | Whose words does the code use, and how was it renamed without changing it? |
