# Users remember sides

After most authorities have lost their disks, they may list a delisted key, family or subnet
[on the other side](bugs/relay_changes_side_during_download.md). The fifth promise is about one transfer, and both of its ends follow
the lists while it runs. So each user now leaves out any relay whose key, family or subnet it has seen on both sides since it started,
beginning with its saved list (`directory/client/seen_sides.py`). That needs no authority's disk, and changes no format and no relay's home.

## Options

| option | keys | families | early subnets | why it was not taken |
|---|---|---|---|---|
| More tables in the list | some | some | no | They hold 100 keys. |
| One bit of a new key's hash states its side | new ones | no | no | See below. |
| Users remember | yes | yes | yes | Taken. |

A key that states its side was worked out, but not built. Half of all existing keys would state the wrong one, so new keys would need a
mark, and authorities would have to go on accepting unmarked keys for existing relays to survive a wipe. A hostile relay would then use an
unmarked key. A relay without `--side` also learns its subnet's side only after it has shown its key.

The memory is not saved. It would be about 100 kB at 3,000 relays, by estimate, and a testing network that is founded again with other
sides would lose its relays for every old home. As it is, restarting the command is enough.

## What remains

- A user that starts after the change has nothing to remember. The other end has dropped the relay by then, unless its list is older than
  the delisting, or it still has a circuit through that relay.
- An operator can always run a second relay with a new key, in a new subnet, without naming its family. Nothing links the two, so no rule
  can refuse that. It gives the operator all that a change of sides would.

`tests/directory/test_sides.py` has the three cases, and a download during which the seeder's guard returns on the other side.
