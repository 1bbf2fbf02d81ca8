# Overload, and the retry budget

## The problem

On `overload.json`, 200 downloads of 1.5 MB share ten relays of 5-6 Mbit/s. At 79e9ced two of them finished in 15
minutes, and the relays sent 121 bytes for each one verified. They were 93% busy throughout. The same loop ended a run
of 2,020 downloads on real machines ([many-machines.md](many-machines.md)).

We counted what the relays sent, and why, in the simulator. There was no one cause, but five that fed each other:

1. **A cold download asked for some 25 circuits at once**, and for more when relays were busy. A circuit costs the
   relays about 16 cells, and a new circuit's first cells jump the queue. Ten newcomers a second therefore took all that
   the relays had, ahead of any content.
2. **Refusals did not arrive.** BUSY shared a small ration with the answers to stray cells. The user repeated its CREATE
   twenty times, timed out after eight seconds, and began again. In two minutes we counted 141,000 refusals, of which
   users heard 8,900.
3. **Relays refused at any hop.** Nearly half of the refusals that users heard came from the second or third, and wasted
   the hops before. A neighbouring relay had no more claim than one user.
4. **A new connection sent 100 cells a second into a path that gave two**, and took up to twelve seconds to notice.
   Meanwhile it looked dead, and was replaced.
5. **Slow looked like stalled.** Under three chunks a second, a download invited every peer again and again, and three
   lookups polled all the while.

## What we did

**One budget** (`onion/retry_budget.py`). Every circuit is paid for from one token bucket, whatever it is for. A refusal
quarters its rate, and successes and time restore it. While relays refuse, the download is *strained*: it wants no
connection more than it has, sends nothing twice, keeps one lookup, and tells the person that the network is busy. A
step that finishes something, such as the introduction for a rendezvous circuit that is already built, may run into
debt, and that circuit is kept while it waits.

Strikes are kept for each first hop, and the budget follows the best. So a flooded guard slows nothing but its own
circuits, and a failure at the last hop, which a stranger may have chosen, is not counted at all.

**Relays turn away their own users first** (`relay/admission.py`). Users' handshakes get a third of the ration that
relays' have, and are refused at a higher fair rate. Refusals have a ration of their own. Now 95% of them come from the
first hop.

**Slow start.** Until a download has measured a connection, each is asked for 40 chunks, and for more only when 24 have
come. A sender that has waited long for a few cells believes them.

| each adds to the one above; seed 1 | saved | ratio, p95 | relayed bytes |
|---|---|---|---|
| 79e9ced (judge) | 2 of 200 | | 121 |
| the [controller](multipath.md) and the budget (simulator, first 30 s) | no content moved | | |
| slow start (judge) | all | 3.94 | 11.1 |
| refusals that arrive, and at the first hop; strained downloads (simulator) | all | 3.07 | 9.0 |
| fewer tail probes, no new connections at the end, no second search (judge) | all | 3.06 | 8.4 |

[performance-history.md](performance-history.md) has the final figures on every seed, and at other loads.

## Wrong guesses

- **We thought that the budget would be enough.** It does nothing while refusals are lost, and a silent relay takes
  eight seconds to count.
- **We meant to hold circuits back inside `CircuitManager.build`,** so that no caller could forget to ask. On paper that
  deadlocks: an introduction waits behind spare circuits until its invitation has timed out. Callers now ask before they
  begin something.
- **A dead middle first counted as a refusal.** When half of all relays died, everybody fell to one connection while
  uplinks stood 60% idle ([overload-at-scale.md](overload-at-scale.md)). It now counts a quarter as much.
- **Strikes first faded in 150 s.** A strained download builds nothing, so no success came to take them back. They now
  fade in a minute.
- **Starting with three connections instead of six** saved 7% of the bytes with 100 downloads (9.4 against 10.0), and no
  time. At the peak it delayed the first piece by 4-5 s, so we kept six.

## What is left

- Those who are admitted share the relays equally, so under overload they all finish late, together. Admitting fewer
  would finish half of them much sooner, but relays must carry 2,000 circuits at two cells a second, and cannot tell
  those from an overload.
- The last tenth of such a run leaves relays half idle, because a connection at two cells a second takes long to learn
  that it may go faster.
- A seeder whose guards refuse it cannot say so. Its downloaders hear only silence, and are told that no seeder has
  answered, and that it may be offline or have busy relays.
