# What a recording yields later

Three findings of [the review](cryptography-review.md) and of the attacks that followed it. The options were weighed on
paper.

## Onion keys

**The problem.** A CREATE was under each relay's lasting key. A guard that recorded them, and years later obtained two
relays' keys, could read those paths and requests.

Building hop by hop would cure that at once, but [costs round trips](circuit-building.md) on every circuit. So relays
list an onion key, and change it every five to nine days. Tor changes its own every 28.

- **Whose clock?** With the relay's own, a key would lapse while the authorities are down and cannot list the next, and
  the whole network would stop. The relay counts in the serials of lists instead, from the first that names the key.
- **Which key is a CREATE under?** A hint would tell the hop before how old the user's list is. The relay tries the
  listed key and then the other, so on one day in seven a bad CREATE costs two key exchanges. Admission is decided
  before either.
- **The overlap** is a day. A running user's list is at most about half an hour old. One who returns after longer
  fetches a new list over links, which use the lasting key.
- **Erasing.** SQLite leaves replaced values in free pages unless it is told not to, or was built not to. It is now
  told. We cannot reach the blocks of its deleted journal, nor wipe Python's copies in memory before they are reused.

A list of 3,000 relays now has 241 KB, and a new user receives 275 KB in fetching it, against a budget of 400. If every
relay also had a family and a second address, it would be 360 KB (`pytest -s tests/directory/test_rush.py -k 400_kb`;
means of 20 users).

Authorities list no key under which a CREATE cannot be made ([the second
review](cryptography-review.md#a-second-review)). Unlike Tor's ntor, the handshake does not name the relay's id. A relay
that lists another's onion key can have that other one do its work, which it could also do by colluding.

## The link's secret in the ends' handshake

The link was in the prologue, which authenticates it but leaves it out of the keys. A rendezvous point that recorded a
connection could have read it once X25519 falls. ML-KEM does not fit in an introduction, but both ends already share a
secret that no relay has. `NKpsk0` mixes it in before the first payload, so it also covers the rendezvous point and the
cookie; `NKpsk2` would not. It adds no bytes. It helps only for links that are secret: not those in a public catalogue,
nor of files that the attacker has.

## A forged cell ends its circuit

A hop could send any pattern of forgeries to the user, who dropped them in silence: a free signal to a colluding guard
or an observer. Now the first closes the circuit. The worry was that somebody else could close circuits that way. But
every link authenticates its cells, circuit ids belong to one link, and the last hop seals whatever a peer sends.
`tests/relay/test_circuit_table.py` tries as a peer, as a stranger at each hop, and on the wire. A hop on the path could
always send DESTROY.

Replays close it too, or they would be the signal instead. So does an honest cell that 1,024 others of its circuit have
overtaken, since a forger could pose as one. Each link drops what is that late on it alone, so this needs a cell to be
delayed on two links. Signalling by drops and delays remains.
