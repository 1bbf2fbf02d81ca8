# Packing

Relays' bytes are the scarce thing, and archives hold much that is not compressed: scans, sound, maps and tables. A seeder
therefore filters and compresses each piece that shrinks. Hashes and links stay those of the original bytes.
[The protocol](../docs/protocol.md#packing) has the format, and [the threat model](../docs/threat-model.md#packed-pieces)
what it leaks.
