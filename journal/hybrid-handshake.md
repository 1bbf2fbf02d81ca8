# A post-quantum handshake in one small packet

Whoever records a user's line today could open it with a quantum computer later, since links used X25519 alone. The
usual remedy is to mix in ML-KEM-768. Its public key is 1,184 bytes, and a [datagram](narrow-paths.md) is 1,232. With
X25519's 32, that leaves 16 bytes of a HELLO for everything else. The old one spent 56 on an index, a payload, a tag, a
mac and a cookie.

| option | why not |
|---|---|
| NKhfs: `-> e, es, e1` | Two tags make it 1,248 bytes before any cookie |
| that, in two datagrams | The responder holds halves for strangers, and a HELLO is lost twice as often |
| the responder sends the ML-KEM key | Its REPLY overflows instead, and the first cells wait on a third message |
| ML-KEM-512 | It fits with ease, but has the least margin of the three sizes |
| a classical handshake, and then new keys | A further round trip, or first CREATEs that a recording gives away |
| **NK1hfs: `-> e, e1`, `<- e, ee, ekem1, es`** | chosen |

NK1 is NK with `es` deferred to the reply (Noise, revision 34, section 7.6). Its first message has no key, and so no
tag. We lose nothing by that: the initiator is anonymous, so the tag proved only that it knew a public key, and the mac
shows as much. The index is now the first four bytes of `e`. The mac, which is no secret, and the cookie, which can only
be guessed online, have eight bytes each.

`e1` and `ekem1` are from Noise's unofficial extension [KEM-based Hybrid Forward
Secrecy](https://github.com/noiseprotocol/noise_hfs_spec), placed as it says. I2P's hybrid handshakes use the same
tokens. Noise Explorer (Kobeissi, Nicolas and Bhargavan, EuroS&P 2019) has models of the deferred patterns, and *Post
Quantum Noise* (Angel and others, CCS 2022) analyses KEM secrets in Noise's key chain. We know of no proof of this exact
combination. `noiseprotocol` lacks the tokens, so `tests/crypto/test_hybrid.py` plays the other party by hand on its
symmetric state, in both roles.

ML-KEM's key travels in the clear, and does not look random. Links never claimed to hide which protocol they are.

## New keys

The first message is 16 bytes longer than a cell's body, so a REKEY is two cells, and the responder keeps the 32 bytes
of the first. It used to keep its reply, to repeat it. At 1,172 bytes for each of 5,120 links that would be 6 MB, so now
a lost reply delays the new keys by 30 s.

## Floods and memory

The cookie still comes before any key exchange, the rations are as they were, and an attacker needed no cryptography
before either, as it could replay one HELLO from many ports. The responder's cryptography grows by 33 µs of
encapsulation, from 107.

    python -m lab.benchmarks.link_flood hellos --mbit 50 --seed N

| seeds 1, 2, 3, at a load of 30-53 | download during the flood, Mbit/s | newcomer, seconds | bytes reflected, per byte |
|---|---|---|---|
| X25519, large cells (4456408) | 12.2, 12.1, 12.2 | 4.5, 4.6, 4.6 | 0.087 |
| X25519, just before this change (ad188ae) | 12.2, 12.1, 12.1 | 4.8, 7.1, 11.5 | 0.086 |
| hybrid (6fcc572) | 12.0, 12.0, 12.1 | 6.2, 5.0, 5.1 | 0.086 |

The newcomer became slower before this change, and we have not found out why. The extra handshakes of
[side-channels.md](side-channels.md), which need cookies too, are a likely cause.

A half-open handshake keeps its REPLY, and grew from 962 to 2,022 bytes. The table still has 2,048 places, paid for by
the smaller cells in the queues. An expanded ML-KEM key weighs 8 KB, so an initiator keeps the seed, and expands it a
second time (71 µs). `python -m tests.promises.siege` peaked at 180 MiB of 256.

## What it cost the simulator

`cryptography` draws the randomness for an encapsulation itself. So a seed still repeats each datagram's time, size and
meaning, but not its ciphertext. The simulator runs the real ML-KEM, and only runs that are compared byte for byte put a
hash in its place (`lab/fingerprint.py`).
