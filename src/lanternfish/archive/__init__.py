"""What archives need beyond moving files: bags, fixity checks, and catalogues.

`bags`, `fixity` and `repair` look after a collection on disk. A `catalogue` lists collections, and is itself
shared as a small collection, an edition. A signed `pointer` on the ring names the newest edition: a
`publisher` keeps it there, a `subscriber` follows it, and a `mirror` does both. A `signer` holds the
publisher's key.

A mirror with a limited disk has a `curator`, which follows the `mirror_policy` and looks after its `copies`.

Each command uses few of these, so they are imported from their own modules.
"""
