# Silence is no answer

When may a mirror or a gateway serve, given that it may have missed a takedown? And when may anybody call an edition the newest?

## The problem

Every wait for the ring ended in making do. A mirror that had waited a minute served what it had, although it had heard of a newer
edition. One that had slept never waited at all: three readers who were waiting for a withdrawn file raced its lookup. A gateway
only added a notice. The lookup gave the same `True` for a quorum, for a timeout and for "nobody else can be reached", and its timeout
ran during the node's own outage. And `published` needed two ring relays, while a lookup could leave three unread.

Each of these had been [recorded](bugs/patience_ends_in_an_old_edition.md), and left open because a mirror that waits fails just when
its publisher has gone.

## The rule

A mirror or gateway is *dark*, and serves no collection of a catalogue, in two cases.

1. The ring has not answered since it started or woke, or since its line last failed.
2. It has heard of an edition that dropped or changed something, and does not have that edition or a later one.

The pointer names the last such edition, so one that only adds darkens nobody. If the publisher has gone for good, the operator names
the edition to serve. That waives the editions known so far, and no later one.

A publisher stores its pointer at four of the topic's eight relays, and a lookup reads any five, so the two always meet. The lookup
returns its pointers, who answered, and why it stopped.

## Options

None of these was timed against another. They were judged by the scenes in `tests/client/test_dark_mirrors.py` and
`tests/client/test_restarted_ring.py`.

**Where the pointer names the last change.** With a deed, a pointer has 21 spare bytes, and a second signature needs 64.

| option | outcome |
|---|---|
| In the spare bytes, unsigned. A node believes the latest change that it has heard | Built first, since release 0.3.0 can read it. A forged field hides no more than withholding the pointer does. But a stranger could darken mirrors, every store and announcement had to merge variants of one pointer, and an unsigned claim kept files on offer. Replaced. |
| A record of its own, in a second slot | Not built. It halves the 64 mirrors that a topic holds, and a mirror that hears the pointer first goes dark for nothing. |
| Under the one signature, only when the field is present | Chosen. Stored pointers stay valid. Release 0.3.0 drops the pointer of an edition that only adds, so readers must upgrade. |

**How a mirror goes dark.** Closing its collections is simplest, but an archive of 3,000 [takes 13
minutes](bugs/three_thousand_links_never_start.md) to announce again, and would after every correction. So a dark mirror stays
announced, refuses introductions, and closes its connections. Only after a minute without the edition does it stop announcing, since readers
would wait for it, and other holders would count its copies.

**How a node notices that it was away.**

| option | outcome |
|---|---|
| The directory client's "offline" | The earlier design. [A directory's answer ends it](bugs/mirror_without_relays_serves_a_withdrawn_file.md), and a paused process never enters it. |
| No page from the ring for a while | Not built. Pages are up to two minutes apart at a popular catalogue, and eight dead relays would darken every mirror. |
| Nothing from a guard for 10 s, or a jump of either clock | Chosen (`node/line_watch.py`). A quiet guard is pinged after 5 s. The test is made when a reader is admitted, and not only on a timer, so it is right for the first datagram after a sleep. |

**The quorum's patience.** Without it, a catalogue with four dead ring relays could be neither read nor mirrored until they were
delisted. It stays, but only pages from other relays advance it, by at most 6 s each. An update that ends so says that there may be a
newer edition. The quorum used to be three replicas and two reserves. Any five are as good, so two dead replicas no longer cost 25 s.

**A lease,** like the expiry in TUF, needs a signer who is online, and would end an archive when its publisher goes.

## What it costs, and what is left

- A publisher that vanishes just after a takedown, before any mirror has the edition, darkens its mirrors until their operators act.
- A gateway without a line offers nothing, even from its own disk, unless its operator names the edition. At first it went on serving
  during an outage, and darkened when it next heard a guard. The model-based test found that visitors got in 1.7 to 3.2 s before that.
- In 300 idle seconds in the simulator, a gateway sent 121 datagrams where release 0.3.0 sent 104, and a mirror 1,380 against 1,388. That is one run of each.
- A publication waits while five of its eight ring relays are down.
- A mirror cannot hear of a takedown that nobody announces any more. After a break of under 10 s, it hears at its next poll.
- A mirror takes an answer that ended by patience, so it can miss a takedown while the four relays that hold it all stay silent.
