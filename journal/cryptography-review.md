# A review of the cryptography

The reviewer had written none of the code, and read `crypto`, `link`, `onion`, `relay`, `rendezvous` and the directories' signatures
beside [protocol.md](../docs/protocol.md). It was one reading by one reviewer from within the project: not an audit, and no proof.

## Found and fixed

| | finding | now |
|---|---|---|
| 1 | **A peer could test whether two collections have one seeder.** A seeder remembered introductions by ephemeral key, in one table for all its collections. Send the same key to both: if only the first answers, they are one. That undid the separate keys for each collection | remembered for each collection (`rendezvous/client/test_finding.py`) |
| 2 | **The meeting relay saw the greeting's length.** One byte meant a complete seeder; otherwise it counted the 64-piece words in which the seeder held something, which hints at progress and at the collection's size | always 502 bytes (`swarm/test_parts.py`) |
| 3 | In a home folder that somebody had made by hand, the followed catalogues, the fixity log and the monthly totals took the umask. A key restored from a backup kept a loose mode | all private (`cli/test_traces.py`) |
| 4 | The threat model said that injected cells die at the next honest hop. On the way back they are sealed and carried to the user, who drops them | corrected |
| 5 | It did not say that paths lack forward secrecy from relays, that an introduction point with the link knows the collection, or that a link follows from the files | added |
| 6 | The protocol said that every key is retired after 2^32 cells. Links never check; they rely on the initiator's new keys, and a link without circuits gets none. No nonce repeats either way | corrected |
| 11 | RESET tokens depended only on the index, for ever, and are given to anybody. By calculation, a day at a 100 Mbit/s relay's ration collects 0.4% of them. An observer who sees one of those indices can end that link | they lapse each day, so 0.4% is the most. A restart in the day's first ten minutes may be noticed only by silence (`link/test_gate.py`) |
| 15 | A relay can claim any public IPv6 address as its second. Directories with IPv6 then sent 28 HELLOs there at each probe: under 8 kB/s from each, by calculation | after eleven silent tries, a sixteenth of that, whatever addresses it goes on to claim, unless one answers (`directory/test_attackers.py`) |
| 16 | A PROBE, GAUGE or GOSSIP from any neighbour cost a signature check, with no ration | four failures a second for each address and port (`directory/test_attackers.py`) |

## Found and left

Findings 7 and 10 [have since been fixed](keys.md), and [the daily ring](ring.md) removes 14.

| | finding | why |
|---|---|---|
| 7 | A relay's key lasts for ever, and a CREATE is under it. An entry that records CREATEs and later gets two relays' keys reads those paths and requests | The price of building in one pass. The cure is an onion key in the list that changes weekly, which is a new record format |
| 8 | CREATEs are remembered only until 32,768 more have come, which a listed relay can send in minutes, and not across a restart. A middle can then replay one. It gets no keys, but a replayed LISTEN takes over a mailbox until the seeder's next circuit, and a replayed ANNOUNCE restores an old record at one relay | That middle could drop the circuit anyway. Changing onion keys would bound this too |
| 9 | On the way out, a cell has the same number in every layer, and repeats of a CREATE are passed on. An entry and a last hop that collude get exact sequence numbers, and a way to signal | Colluding ends are not defended against; timing already suffices |
| 10 | A forged cell on the way back does not end the circuit, so a hop can send any pattern of them at no cost | As 9. Ending it would not undo the first signal |
| 12 | A COOKIE is authenticated only by the HELLO that it answers, so an observer can forge one, and stall a handshake with a relay that is demanding cookies. One that gets copies of cells there first can pass a CHALLENGE on, and hold the link at its own address | It needs the path, and gains only an outage. QUIC accepts the second too |
| 13 | A link keeps its index when the user's address changes | The relay connects the two addresses anyway; an observer beside it can too |
| 14 | If a period ends without a list, the next votes repeat the same reveals. A hostile directory that has seen them can make a key for a chosen place on the ring. It can cause such a period only while an honest directory is down | It needs a second fault, and gets one place for one day's topic |
| 17 | A seeder's collections share its uplink, its limit on channels and its table of introductions, so loading one shows in another | Like a seeder's hours, this cannot be hidden without wasting the uplink |

## Looked for, and not found

- **Nonce reuse.** Each handshake key encrypts once. A repeated HELLO, CREATE, REKEY or greeting gets the same bytes again, and a
  replay after a restart gets a new ephemeral key. Each pair of keys makes one sealer, even when three circuits race to a meeting.
  Resent data takes a new number. `attackers/test_nonces.py` watches every encryption in a network that is losing, repeating and restarting.
- **Replay of cells.** The window agrees with a model, also across the counter's wrap (the fuzz target `replay-window`).
- **Mixed-up keys.** Links, new link keys, each depth of hop and channels have prologues of their own, and every signature has a label.
  A badge is good at one relay only, and gossip for one receiver. A seeder's public and hidden keys are unrelated.
- **Points of small order** are refused in every exchange, and such a key cannot be listed, as it cannot answer a probe. A weak Ed25519
  key harms only the record, family or catalogue that chose it.
- **Amplification** at the gate: one datagram gets at most one, and two relays cannot be set to answer each other for ever.
- **Fields that cross a hop.** Indices, circuit ids, counters' offsets and delay clocks are drawn for each link or layer. Padding and the
  body of a DESTROY are never passed on.

The document's vectors for sealing, links, directories, circuits, topics, work and catalogues were worked out again from its text alone,
with another Noise library and none of our code, and all agree (`tests/test_protocol_document.py`).
