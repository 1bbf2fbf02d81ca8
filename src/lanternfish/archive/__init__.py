"""Preservation and publishing features for archives: BagIt bags, fixity checks and catalogues.

- `bags` validates and `bag_export` makes BagIt bags, whose tag files `bag_format` reads and writes.
- `fixity` and `repair` verify and repair a collection on disk.
- A `catalogue` lists collections. Each version of it, called an edition, is shared as a small collection.
- A signed `pointer` names a catalogue's newest edition. `signer` holds the keys, and `publisher` signs.
- A mirror chooses collections with `mirror_policy`, and stores them through `copies` and `editions`.
- A catalogue describes each collection with `dublin_core` metadata and a thumbnail from `covers`.
- An `invitation` is a link that introduces a new user to a federation's network and catalogues.

This package contains only formats and disk operations. The tasks that use the network are in `client`. Each
command needs only a few of these modules, so the package does not re-export them.
"""
