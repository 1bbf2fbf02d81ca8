# A review of the cryptography

The reviewer had written none of the code, and read `crypto`, `link`, `onion`, `relay`, `rendezvous` and the
authorities' signatures beside [protocol.md](../docs/protocol.md). It was one reading by one reviewer from within the
project: not an audit, and no proof.

## Found and fixed

| | finding | now |
|---|---|---|
| 1 | **A peer could test whether two collections have one seeder.** A seeder remembered introductions by ephemeral key, in one table for all its collections. Send the same key to both: if only the first answers, they are one. That undid the separate keys for each collection | remembered for each collection (`rendezvous/client/test_finding.py`) |
| 2 | **The rendezvous point saw the greeting's length.** One byte meant a complete seeder; otherwise it counted the 64-piece words in which the seeder held something, which hints at progress and at the collection's size | always 502 bytes (`swarm/test_parts.py`) |
| 3 | In a home folder that somebody had made by hand, the followed catalogues, the fixity log and the monthly totals took the umask. A key restored from a backup kept a loose mode | all private (`cli/test_traces.py`) |
| 4 | The threat model said that injected cells die at the next honest hop. On the way back they are sealed and carried to the user, who drops them | corrected |
| 5 | It did not say that paths lack forward secrecy from relays, that an introduction point with the link knows the collection, or that a link follows from the files | added |
| 6 | The protocol said that every key is retired after 2^32 cells. Links never check; they rely on the initiator's new keys, and a link without circuits gets none. No nonce repeats either way | corrected |
| 11 | RESET tokens depended only on the index, for ever, and are given to anybody. By calculation, a day at a 100 Mbit/s relay's ration collects 0.4% of them. An observer who sees one of those indices can end that link | they lapse each day, so 0.4% is the most. A restart in the day's first ten minutes may be noticed only by silence (`link/test_acceptor.py`) |
| 15 | A relay can claim any public IPv6 address as its second. Authorities with IPv6 then sent 28 HELLOs there at each probe: under 8 kB/s from each, by calculation | after eleven silent tries, a sixteenth of that, whatever addresses it goes on to claim, unless one answers (`directory/test_attackers.py`) |
| 16 | A PROBE, GAUGE or GOSSIP from any neighbour cost a signature check, with no ration | four failures a second for each address and port (`directory/test_attackers.py`) |

## Found and left

Findings 7 and 10 [have since been fixed](keys.md), and [the daily ring](ring.md) removes 14. CREATEs are now
[remembered across a restart](bugs/replays_are_forgotten_at_a_restart.md), which narrows 8.

| | finding | why |
|---|---|---|
| 7 | A relay's key lasts for ever, and a CREATE is under it. A guard that records CREATEs and later gets two relays' keys reads those paths and requests | The price of building in one pass. The cure is an onion key in the list that changes weekly, which is a new record format |
| 8 | CREATEs are remembered only until 32,768 more have come, which a listed relay can send in minutes, and not across a restart. A middle can then replay one. It gets no keys, but a replayed LISTEN takes over an introduction circuit until the seeder's next circuit, and a replayed ANNOUNCE restores an old descriptor at one relay | That middle could drop the circuit anyway. Changing onion keys would bound this too |
| 9 | On the way out, a cell has the same number in every layer, and repeats of a CREATE are passed on. A guard and a last hop that collude get exact sequence numbers, and a way to signal | Colluding ends are not defended against; timing already suffices |
| 10 | A forged cell on the way back does not end the circuit, so a hop can send any pattern of them at no cost | As 9. Ending it would not undo the first signal |
| 12 | A COOKIE is authenticated only by the HELLO that it answers, so an observer can forge one, and stall a handshake with a relay that is demanding cookies. One that gets copies of cells there first can pass a CHALLENGE on, and hold the link at its own address | It needs the path, and gains only an outage. QUIC accepts the second too |
| 13 | A link keeps its index when the user's address changes | The relay connects the two addresses anyway; an observer beside it can too |
| 14 | If a period ends without a list, the next votes repeat the same reveals. A hostile authority that has seen them can make a key for a chosen place on the ring. It can cause such a period only while an honest authority is down | It needs a second fault, and gets one place for one day's topic |
| 17 | A seeder's collections share its uplink, its limit on connections and its table of introductions, so loading one shows in another | Like a seeder's hours, this cannot be hidden without wasting the uplink |

## Looked for, and not found

- **Nonce reuse.** Each handshake key encrypts once. A repeated HELLO, CREATE, REKEY or greeting gets the same bytes
  again, and a replay after a restart gets a new ephemeral key. Each pair of keys makes one sealer, even when three
  circuits race to a rendezvous point. Resent data takes a new number. `attackers/test_nonces.py` watches every
  encryption in a network that is losing, repeating and restarting.
- **Replay of cells.** The window agrees with a model, also across the counter's wrap (the fuzz target `replay-window`).
- **Mixed-up keys.** Links, new link keys, each depth of hop and connections have prologues of their own, and every
  signature has a label. A badge is good at one relay only, and gossip for one receiver. A seeder's public and hidden
  keys are unrelated.
- **Points of small order** are refused in every exchange, and such a key cannot be listed, as it cannot answer a probe.
  A weak Ed25519 key harms only the descriptor, family or catalogue that chose it.
- **Amplification** at the gate: one datagram gets at most one, and two relays cannot be set to answer each other for
  ever.
- **Fields that cross a hop.** Indices, circuit ids, counters' offsets and delay clocks are drawn for each link or
  layer. Padding and the body of a DESTROY are never passed on.

The document's vectors for sealing, links, authorities, circuits, topics, work and catalogues were worked out again from
its text alone, with another Noise library and none of our code, and all agree (`tests/test_protocol_document.py`).

## A second review

Another reviewer, who had written none of it, read what came later: [the hybrid handshake](hybrid-handshake.md),
`doctor`'s probe, [onion keys, the ends' psk and closing on a forgery](keys.md), and [the shared random value](ring.md).
Again it is a reading, not a proof.

| | found and fixed | now |
|---|---|---|
| 18 | **One relay could stop every user who drew it.** A probe proves a relay's lasting key, but nothing tried its onion key. It could list one of small order, or of the wrong length, and making a CREATE then raised an error in the user's event loop | authorities ignore such a description (`directory/test_onion_keys.py`) |
| 19 | **One authority could have a newcomer listed without its onion key,** if only one honest authority vouched for it yet. The two made a majority for the relay and none for the key. Users then made CREATEs under its lasting key, which is never erased | a newcomer waits for a majority on its claims (`directory/authority/test_votes.py`) |

| | found and left | why |
|---|---|---|
| 20 | One authority can bias the shared random value. It sees the others' reveals before it gives or withholds its own, so it chooses between two values. While an honest one is down it can spoil each draw, and so choose among a day's 144, or leave the old value in use | Tor's commit and reveal has the same first bias. Ending it takes threshold signatures. Two choices at most double the chance of holding a replica |
| 21 | An authority's reveals derive from its lasting secret, so a thief knows them all in advance | That is what lets it vote after losing its disk. One other honest reveal suffices |
| 22 | Erasing waits on the list. A relay that is unlisted keeps its key, as does one whose next key a hostile authority holds back while an honest one is down. A database that is set aside as damaged keeps those that it held | Erasing by the clock would stop the network in an outage |
| 23 | A probe costs the ration for RESETs as much as a cell does, at a twentieth of the bytes. So RESETs are that much cheaper to crowd out | Silence also shows a restart. Separate rations would make a busy relay's path look narrow |
| 24 | The psk is only as hard to guess as the collection, where Noise asks for 256 bits | It is an addition: without it the pattern is still NK |

**Used as analysed?**

- `NK` and `NKpsk0` are the specification's, and agree with another library. The psk comes before the first payload, and
  `e` is mixed into the key as section 9.2 asks.
- `NK1hfs` follows the extension's two rules for placing tokens. NK1 and KEMs in Noise's key chain have each been
  analysed, but not together, and the extension calls itself unofficial and unstable. Nothing secret is sent before
  `es`, and a responder makes no link until a cell under the final keys comes. An initiator may try several replies with
  one ML-KEM key, which ML-KEM is built to withstand.
- The eight-byte mac is keyed with a public key, and authenticates nothing. To displace another's HELLO by it takes a
  second preimage, 2^64 hashes, within one round trip. The eight-byte cookie can only be guessed online, and a right
  guess buys one address's ration for four minutes at most.
- A probe of 32 bytes gets 24, and those get nothing. So it amplifies nothing, and cannot start a loop.
- Only a circuit's own hops can close it by a forgery, and they could send DESTROY. The closing is itself one signal, as
  a DESTROY would be.

**Citations.** The extension's text, NK1's place in section 7.6 and its model in Noise Explorer, I2P's use of `hfs` with
ML-KEM, the two papers' authors and venues, and Tor's 28 days were looked up, and are right. The papers' proofs were not
read, nor the sections of FIPS 203 and RFC 9001 that the code cites.
