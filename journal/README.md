# The design journal

Each entry records one design decision: the problem, the options that were tried, their measurements with the commands
that produced them, and what went wrong. An entry's figures are from the commit on which it was written, and later
entries sometimes replace its design. [docs/performance.md](../docs/performance.md) has the current figures, and [the
glossary](../docs/architecture.md#words) defines the terms. The authors, reviewers and testers that the entries mention are all language models.

[The record of bugs](bugs/README.md) has a short file for each bug: how it showed, its cause, its fix and its test.

If you read only a few entries, read these five:

1. [Loss recovery](loss-recovery.md): why the two ends repair losses, and relays do not.
2. [Congestion control](congestion.md): how a sender finds its rate when packet loss is not a sign of congestion.
3. [The fair queue](queue.md): how a relay keeps thousands of circuits from delaying each other.
4. [The multipath controller](multipath.md): how a download decides how many circuits to use.
5. [Lanes](lanes.md): how a seeder's guards are hidden, and which attacks still find them.

## Links, relays and circuits

| entry | the question that it answers |
|---|---|
| [Links](links.md) | How does a link resist handshake floods, and detect a dead neighbour without constant keepalives? |
| [The three parts of `link`](parts-of-link.md) | How are encryption, scheduling and the measuring of lines kept apart? |
| [Our policies](policies.md) | Which retries, timeouts and limits did we choose, where the protocol leaves a choice? |
| [Narrow paths](narrow-paths.md) | Should all cells be small, or should large cells be fragmented where the path MTU is low? |
| [The post-quantum handshake](hybrid-handshake.md) | How does a hybrid handshake fit into one 1,280-byte packet? |
| [The fair queue](queue.md) | In which order should a relay send cells, so that bulk circuits do not delay quiet ones? |
| [The uplink estimator](uplink-estimator.md) | How does a node discover the real rate of its uplink? |
| [Sharing an access line](access-line.md) | How does one estimator tell its own queue from another's, and which of two designs does it better? |
| [After a year](after-a-year.md) | Which estimates, back-offs and counters could grow without bound, and how does a soak look for more? |
| [Every role for two hours](two-hours.md) | Memory, threads and descriptors of real processes while relays die. |
| [The cost of a cell](cell-cost.md) | Where does a relay's processor time go? |
| [The cell plane](cell-plane.md) | What does compiling the work of each cell gain, and what is left? |
| [Compiled modules](compiled-modules.md) | How are they built, and what did they give the ends? |
| [One fast download](one-fast-download.md) | Where do its seconds go, and what limits each part? |
| [Fast lines](fast-lines.md) | What makes a cell cheaper for a fast seeder and a fast downloader, and what is left? |
| [Processor time](processor-time.md) | What still separates the nodes' costs from their rooflines? |
| [Long turns](long-turns.md) | How can slow users wake less often, without slowing anybody? |
| [Thin flows](thin-flows.md) | How does that cost change with many slow links, or with too few cores? |
| [Building circuits](circuit-building.md) | Should a circuit be built in one pass, or hop by hop? |
| [The crowd](crowd.md) | What goes wrong with 2,000 circuits on one relay? |
| [Pauses](pauses.md) | Why does a relay sometimes stop forwarding for a moment, and what uses a seeder's memory? |
| [Catching up](catching-up.md) | How does a relay fill its line although its process keeps pausing? |
| [Relay memory](relay-memory.md) | How much memory can attackers make a relay use? |

## End-to-end transport

| entry | the question that it answers |
|---|---|
| [Congestion control](congestion.md) | How fast may a connection send, when loss is random and feedback is a second old? |
| [Loss recovery](loss-recovery.md) | Should losses be repaired at the ends or at each hop, and by retransmission or with an erasure code? |
| [Grants](grants.md) | How does a relay keep senders' bursts from queueing in its downlink? |
| [Arrival stamps](arrival-stamps.md) | How does a node tell a queue in its line from a wait in its own socket? |
| [Measuring the downlink](measuring-the-downlink.md) | How does a relay know its downlink before a crowd has filled it? |
| [The downlink](downlink.md) | How do a dozen connections leave bandwidth for the rest of the household? |

## The directory

| entry | the question that it answers |
|---|---|
| [The relay list](relay-list.md) | How do three authorities agree on one list, and distribute it to every user? |
| [Readers without UDP](readers-without-udp.md) | How do cells cross one hop of TCP without its repairs being taken for congestion? |
| [Pacing streams](pacing-streams.md) | How does a relay keep what its kernel sends late, or twice, out of its modem? |
| [Home lines](home-lines.md) | What can a relay behind NAT do, and how does it detect that it is behind NAT? |
| [Measuring relays](capacity.md) | How can authorities cheaply measure relays that may lie about their capacity? |
| [The ring](ring.md) | How is the ring's order kept unpredictable, while seeders and downloaders always agree on it? |
| [The changeover](changeover.md) | How do a publisher's and a reader's quorums meet while they hold different lists, and how soon does everybody have the next? |
| [Path weights](path-weights.md) | How should relays be chosen, so that they are all equally loaded? |

## Finding seeders

| entry | the question that it answers |
|---|---|
| [Rendezvous](rendezvous.md) | How few round trips are needed to get from a share URI to a connection? |
| [Floods](floods.md) | How does a real seeder stay findable among fake announcements? |
| [Finding a large archive](finding-large-archives.md) | How are ten thousand collections found within seconds of a restart, and what breaks past the target? |
| [Honest crowds](honest-crowds.md) | How do hundreds of seeders share one topic, and thousands of newcomers one authority? |

## Downloading

| entry | the question that it answers |
|---|---|
| [Scheduling](scheduling.md) | Which chunks are requested on which connection, and when? |
| [The first seconds](start.md) | How does the first piece arrive in four seconds instead of ten, and is an erasure code worthwhile? |
| [The number of connections](connection-count.md) | How many connections should a download open? This was the first design. |
| [The multipath controller](multipath.md) | Which single controller replaced that design, without any load reports from relays? |
| [Ordering downloads](ordering.md) | When relays are full, how do short and old downloads get to go first? |
| [Who goes first](who-goes-first.md) | Would a rule that slows all downloads alike shorten the slowest? Why does relays' use fall over a long run? |
| [Taking turns](waiting-line.md) | How do downloads queue under overload, and give way in the background? |
| [Taking turns at the guards](turns-at-the-guards.md) | How does a crowd queue before it has built any circuits? |
| [Gaps of crawling connections](crawling-connections.md) | How many cells should a very slow connection keep queued? |
| [The peak, with the dialler and the cell plane](peak-with-the-dialler.md) | What did those changes give together, under the judge? |
| [Holding those changes back](dialler-lines-and-plane-held-back.md) | Why were they first taken out again? |
| [Tests that ran out of time](crowded-tests.md) | Why did correct tests fail when all ran together? |
| [One queue of tests](one-queue-of-tests.md) | How are the tests spread over the cores, and what did not make them cheaper? |
| [Jobs of many queues take turns](many-threads.md) | Why a restart with thousands of collections spent its time in the kernel. |
| [Ordinary days](ordinary-days.md) | What slows steady arrivals of mixed sizes, and how was the controller tuned for them? |
| [The retry budget](retry-budget.md) | Why did overload cause a collapse, and what prevents it? |
| [Jams](jams.md) | Why does a crowd jam its guards before it has any connection, and which design ends that? |
| [The scheduler's rules](scheduler-rules.md) | Which rules of the fair queue and the grants measurably help? |
| [Switching rules off](rules-off.md) | Which of the download heuristics measurably help? |
| [Avoiding bad relays](going-round-trouble.md) | How does a download move away from a relay that has died or slowed? |
| [Stalling seeders](stalling-seeders.md) | How long can seeders that corrupt or withhold the manifest keep a downloader from an honest one? |

## Anonymity and security

| entry | the question that it answers |
|---|---|
| [The record of attacks](attacks.md) | Which experiments support the threat model, and what did each run give? |
| [The network file names its past](network-file-names-its-past.md) | How does a new authority know whether it founds a network or joins one? |
| [Users remember sides](users-remember-sides.md) | What stops a relay from changing sides after the authorities have lost their disks? |
| [Attacks on the signals of load](attacks-on-load.md) | Do classes of load, turns or trains find a guard more easily than timing does? |
| [Side channels](side-channels.md) | How is a guard hidden from a peer who measures round trips and handshake times? |
| [Dead guards](dead-guards.md) | How does a user recover when all of its guards are dead, without being herded? |
| [Pinned hops](pinned-hops.md) | How should a user share circuits among its own guards and lanes, and what helps after many relays die? |
| [Lanes](lanes.md) | Why does a seeder pair each guard with one fixed middle, and when are guards replaced? |
| [Colluding seeders](colluding-seeders.md) | Can seeders tell that they serve one reader, and does a packing mark a release? |
| [A downloader's middles](downloader-paths.md) | Should a downloader use fresh middles, long-lived ones, or none? |
| [Cryptography review](cryptography-review.md) | What did a review of the cryptography find? |
| [Keys](keys.md) | What can an attacker learn later from recorded traffic, and what does a forged cell do? |
| [Fuzzing](fuzzing.md) | How is the code behind the encryption fuzzed, and which bugs did that find? |

## Content and archives

| entry | the question that it answers |
|---|---|
| [Manifests](manifests.md) | How can a piece be verified with nothing but the manifest? |
| [The store](store.md) | Which order of disk writes survives a power cut? |
| [Read errors](read-errors.md) | What should a download do with a piece that it cannot read? |
| [Hung disks](hung-disks.md) | How is a disk that hangs told from long work, and who says so? |
| [Bags and people's text](bags-and-text.md) | Why do we read bags ourselves, and guess no encoding? |
| [Catalogues and fixity](archives.md) | How are catalogues kept current, and damaged files repaired? |
| [Editions](editions.md) | How does an update fetch only what has changed, and safely replace the old edition? |
| [Shifted files](shifted-files.md) | How does an update get past an inserted header, and what does the seeder learn? |
| [Lasting links](lasting-links.md) | How can a link survive corrections, and which older editions stay available? |
| [Excluded files](excluded-files.md) | How is an excluded file recognised in another collection, without a guess about folders? |
| [One match](one-match.md) | How did release 0.3.0 guess which collection a moved folder continued, and who gets a cited name? |
| [One place](one-place.md) | Why is a move declared, and never inferred? |
| [Lost records](lost-records.md) | How does a check tell a place whose inventory has been lost from a new one? |
| [Deleting files](deleting.md) | What proof is needed before a file is deleted or replaced, and when must a repair ask first? |
| [When a draft may go](drafts.md) | Which unfinished files are kept, and which other calls discard data or suppress an error? |
| [Cheaper bytes](cheaper-bytes.md) | Which reduces the relays' work most: mirrors, shorter paths or caches? |
| [Packing](packing.md) | How are pieces compressed between the two ends, when seeders may compress differently? |
| [Silence is no answer](silence-is-no-answer.md) | When may a mirror or gateway serve, if it may have missed a takedown? |
| [Mirrors](mirrors.md) | What should a mirror with a small disk hold, and how can it learn the demand? |
| [A lottery for mirrors](mirror-lottery.md) | Would mirrors choose better by lot? |
| [Hundreds of mirrors](many-mirrors.md) | How do they all announce one catalogue without bidding, and hear of a takedown in a minute? |
| [Readers and small mirrors](small-mirrors.md) | Do readers make use of many small mirrors, and what keeps the slowest from gaining more? |
| [Calling mirrors, and switching off](calls.md) | How do full mirrors come to a crowd, and how does a publisher learn what they hold? |
| [What a mirror holds](what-a-mirror-holds.md) | How is a kept collection updated on a nearly full disk, and where do previews fit? |

## The application

| entry | the question that it answers |
|---|---|
| [The daemon](daemon.md) | What makes a download start quickly, with and without a daemon? |
| [The size of the source](size.md) | What stands between the source and 55,000 lines? |
| [File descriptors](descriptors.md) | How does a daemon seed 2,000 collections with only 256 open files? |
| [The first start](first-start.md) | How does a newcomer join a network, and how are collections described? |
| [The web page](web-page.md) | How is the page built, and how does it play a recording that is still downloading? |
| [Viewing files](reading-room.md) | How does the page show untrusted files safely and quickly, without saving them? |
| [One gate](one-gate.md) | What decides whether a collection or an edition may leave a home? |
| [What viewing costs](viewing-costs.md) | Why did viewing cost more than downloading, and how are scans, long PDFs and a gateway's visitors served? |
| [The library](library.md) | How does the page search, publish and check collections, and which files are left out? |
| [Other systems](other-systems.md) | How are the promises kept on Windows and macOS? |
| [Upgrades](upgrades.md) | How do different releases share a network, and a home folder? |
| [Restored homes](restored-homes.md) | How does a home know that it has been copied or restored, and what may it then give out? |
| [One client](one-client.md) | How does every command use the same client code, with or without a daemon? |
| [Requests in order](requests-in-order.md) | What should happen when a second request names a download that exists already? |
| [One way to run a request](one-way.md) | How do the commands, the daemon and Python programs share one API, and what does that cost a cold download? |
| [One node for each home](one-node.md) | How do a home's commands share one node, and what happens when its process ends? |
| [Boundaries within a shared node](boundaries.md) | What keeps one command's view, stop, failure or hung disk from being another's? |
| [One store for choices](one-store.md) | How does the design make it impossible to forget an exclusion, or to act on a refused request? |
| [Consent](consent.md) | Which changes may a script publish, and when may a home sign unasked? |
| [A restriction stands by itself](restrictions.md) | What does a refused request keep, and what keeps a collection that has left from returning unasked? |
| [Finishing takedowns](finishing-takedowns.md) | Who announces a takedown while nothing is publishing, when is it done, and what goes dark if its edition never arrives? |
| [Takedowns](takedowns.md) | How does an exclusion reach every mirror in one step, and how does a reader who seeds tell it from a correction? |
| [Asking first](asking-first.md) | When does a request stop and ask before it gives out a file, and why was guessing tried first? |
| [Files in doubt](files-in-doubt.md) | Who says whether a file's changed bytes are damage or an edit, and which files stay at home? |
| [Unchanged paths](unchanged-paths.md) | How does a request skip what has not changed, without letting rot or an edit pass? |
| [Large holdings](large-holdings.md) | What made very many files, downloads and collections slow, and what still does? |
| [Baselines](baselines.md) | What does a link change in the record that checks compare with? |
| [One inventory](inventory.md) | What do checks compare with, and what do earlier releases' records become? |
| [Repair plans](repair-plans.md) | Which repairs need a person's confirmation, and when does publishing change the record of a check? |
| [Names](names.md) | Whose terms does the code use, and how was it renamed without changing its behaviour? |

## Testing and measuring

| entry | the question that it answers |
|---|---|
| [The baseline](baseline.md) | How did the first working version perform? |
| [The figures of version 0.2](figures-of-0.2.md) | Which runs are behind the published figures, and which failed? |
| [Performance history](performance-history.md) | How did each later commit perform, and how did Tor, I2P and Tribler? |
| [A cost budget](cost-budget.md) | Which tests and simulations are cheap enough to gate every merge, and still notice a slowdown? |
| [One queue of peers](one-queue-of-peers.md) | How can every peer get a turn without slowing a busy network? |
| [One dialler](one-dialler.md) | Who opens a download's connections, how many, and why did pieces stall on full relays? |
| [The ledger of waste](waste.md) | Which of the relays' idle capacity, control cells and headers can be saved? |
| [What is left when relays are full](full-relays.md) | How far is each target from its floor, where does the capacity go, and why? |
| [Free hops](free-hops.md) | How does a reader find the relays that have room, without showing a stranger anybody's guard? |
| [Pooling](pooling.md) | Can a download lean on its cheapest paths, and what separates relays' use from its floor? |
| [The cost of the fixes](cost-of-the-fixes.md) | Did fixing the recorded bugs make downloads slower? |
| [What the fixes since 0.2.0 cost](what-the-fixes-cost.md) | What did grants and the later fixes do to download times, and to a quiet circuit's delay? |
| [Provoked crowds on real processes](provoked-crowds.md) | Does the bound on delay hold while a crowd starts, vanishes or lies? |
| [The arguments that a bug cannot be fixed](arguments-reviewed.md) | Which assumption does each rest on, and what would escaping it cost? |
| [Companions](companions.md) | Where do the descriptions of 100,000 single files go, so that they can be searched and taken down? |
| [Volunteering in one step](volunteering.md) | Who runs the page's relay, and what keeps it apart from hidden seeding? |
| [Languages](languages.md) | How does the page speak other languages, and write from right to left? |
| [Previews](previews.md) | How does a 50 MB map become legible within 20 s at 512 kbit/s? |
| [Addresses at a gateway](gateway-addresses.md) | How is a page at a gateway cited, and how is a feed made without remembering anything? |
| [Banning relays](banning-relays.md) | How do founders remove a relay, so that no one of them can do it alone? |
| [Checking the promises](checking-promises.md) | Do the promises hold while everything fails, and would the checks notice if they did not? |
| [The storm over whole machines](storm-over-machines.md) | What breaks when every node has its own line, disk and clock, and some nodes are hostile? |
| [The known defects](known-defects.md) | What became of each known loss, leak and wrong answer, and why is `library` no smaller? |
| [The model-based test](model-based-test.md) | How do we search for a sequence of requests and faults that loses or leaks a file? |
| [Mutations and reordering](mutations.md) | Which deliberate bugs do the tests miss, and what breaks when links reorder packets? |
| [Attacking the application](attacking-the-store.md) | Which bugs did each round of attacks find in the application layer, and what caused them? |
| [Many machines](many-machines.md) | What broke with 3,000 relays and 40,000 users as real processes? |
| [A fifth of the peak](fifth-of-the-peak.md) | What kept relays idle when 2,000 large downloads ran on real machines, and what would the whole peak give? |
| [The whole peak](whole-peak.md) | What do relays at their real speeds give on real machines, and how soon does a disaster pass? |
| [Where the time goes](where-the-time-goes.md) | What does a download wait for in a large, full network, and how far is it from the limit? |
| [A twentieth of the peak](twentieth.md) | Do the gains hold at real speeds and sizes? |
| [A whole day](whole-day.md) | What breaks first with collections of gigabytes, and with five times the users? |
| [A disaster](disaster.md) | Does a quarter of the peak recover when it loses a third of itself? |
| [Overload at scale](overload-at-scale.md) | With limited processors, do 3,000 relays survive a rush of newcomers, and the loss of half of the relays? |
