# How do releases of different ages share a network, and a disk?

**The problem.** A record with one unknown flag made a client throw the whole list away, since the flags gave the
record's length. No stored file said what had written it, so a later release's ledger or `library.json` would have
looked damaged, and been begun again or set aside. Both were found by reading the decoders. The choices below were
made by argument; only the sizes were measured.

## On the wire

| option | why not, or why |
|---|---|
| A version number for the whole list | Authorities would have to sign, and caches to hold, one list for each version. |
| Text with keywords, as in Tor | A key and an onion key in base 64 are 86 bytes before any keyword, and all of a record is 84. |
| CBOR or MessagePack | Authorities must arrive at equal bytes, and a reader must keep bytes that it does not understand. Both need a canonical form, which these libraries do not check when reading. |
| **Fixed fields, then type, length and value** | Chosen. One encoding, one byte when there are none, and differences still work on bytes alone. |

Reading unknown fields is the easy half. Authorities also have to *sign the same list* while only some know a field.
Tor numbers its consensus methods, and keeps the code of each. Here the merge ignores meaning: a value needs a majority,
and without one it stays. So an old authority signs what two new ones want, and stands in when one of them fails.

An old authority has to repeat what a relay says of itself, or a new field would wait for a majority to upgrade. But
then a relay could give itself a flag that a later version takes for the authorities' judgement. So the types are
divided: claims are repeated, and verdicts are never. Claims are capped, because every reader pays for them.

| a cold client's list of 3,000 IPv4 relays without families | bytes |
|---|---|
| before | 141,508 |
| with protocols and extensions | 150,521 |
| with a claim of 32 bytes on each | 252,521 |
| with all 76 bytes of claims used on each | 378,521 |

These are `len(consensus_of(relays).document())`, with the helpers of `lab/rigs/directory.py`. Reading and decoding the
third took 37 ms where the first took 19, on a busy machine.

The advice names releases and not protocols, since most security fixes change no protocol. Tor exits when a required
protocol is missing. Our commands wait and say why, so a mistaken `--require` can be taken back. Users filter the list
once, as it arrives, and not at each choice of a hop: that covers guards, the ring and a stranger's choice of rendezvous
point by one rule.

A seeder's descriptor has only four bytes to spare, besides six flags. Four descriptors must fit the reply to a lookup,
and with two more bytes each they would not.

## On disk

| option | why not, or why |
|---|---|
| A version in each file | There are a dozen kinds, in SQLite, JSON, MessagePack and hexadecimal. A command could change three before meeting a fourth that it must refuse. A flipped bit in SQLite's `user_version` would pass for a later release. |
| **One stamp for each folder** | Chosen: the home has one, and each staging folder, since those travel between homes. The network file travels alone, so it has a key of its own. |

The stamp has a checksum, and a damaged one counts as none. Readers accept every earlier form of a file and write the
current one, so no migration can be interrupted half way. The cached list needs no version: in another format it fails
its signatures, and is fetched again. Guards are stored apart from it, by id.

The price is that one file copied out of a newer home into an older one is taken for damaged. And a command that is
already running does not notice a newer release stamping its home, so a release that raises the version must first see
that `run/` is idle.

The first attempt stamped a home as soon as anything asked for its folder. That left a file behind a refused command,
which `tests/cli/test_refusals.py` caught.

## One protocol, and a clear refusal

Packing and the dialler changed what readers and seeders send, but the protocol's number stayed, so an earlier build failed
without saying why. Raising the number alone would only make it find no relays. The refusal that it can put into words is
the list's required release. So the release rose to 0.2.0 with protocol 3, and authorities require it by default.

In a trial of that on one machine, a relay and a seeder of 3331745e both said that the network needs the new release. One
seeded simulation (`smoke`, seed 2) sent the same 200,200 datagrams, compared by sender, receiver, size and time.

ASK without its signers, and RULING without its addresses, are now malformed. One old form remains, a request without the
`deferred` byte, because [the simulated attackers send it](size.md#what-is-left).

## Not done: one process for a home's node

Without a daemon, each command runs a node of its own. This outline of the alternative was [carried out later](one-node.md).

1. The first command takes a lock in the home, runs the node, and serves the daemon's API. It never detaches.
2. Every command, that one too, sends its request through the API. The second path in `cli/work.py` then goes.
3. A request must end with the command that made it, even if that is killed, so it is tied to its connection.
4. When the node's process ends, the others race for the lock and send their requests again. They lose their circuits, so
   the cost of that needs measuring. A suspended process keeps the lock and serves nobody, which needs a rule of its own.
5. Commands may name different networks and limits. One node must refuse or reconcile them.
6. Only then can `runtime/other_commands.py` and the polling of the database go, and the claims of
   `onion/relay_claims.py` move into memory. The fifth promise needs a test across a takeover first.
