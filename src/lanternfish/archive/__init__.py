"""What archives need beyond moving files: bags, fixity checks, and catalogues.

`bags`, `fixity` and `repair` look after a collection on disk. A `catalogue` lists collections, and is itself
shared as a small collection, an edition. A signed `pointer` names the newest edition. A `signer` holds the
key, and `publisher` signs with it. A mirror follows the `mirror_policy`, and keeps `copies` and `editions`.
A catalogue describes each collection in `dublin_core`, with one of the `covers`. An `invitation` leads to it.

These are formats and disk work only. The tasks that use the network are in `client`.

Each command uses few of these, so they are imported from their own modules.
"""
