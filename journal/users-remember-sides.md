# Users remember sides

After most authorities have lost their disks, they may list a delisted key, family or subnet
[on the other side](bugs/relay_changes_side_during_download.md). The fifth promise is about one transfer, and both of its ends follow
the lists while it runs. So each user now leaves out any relay whose key, family or subnet it has seen on both sides, and
closes its links to it (`directory/client/seen_sides.py`). That needs no authority's disk, and changes no format and no relay's home.

## Options

| option | keys | families | early subnets | why it was not taken |
|---|---|---|---|---|
| More tables in the list | some | some | no | They hold 100 keys. |
| One bit of a new key's hash states its side | new ones | no | no | See below. |
| Users remember | yes | yes | yes | Taken. |

A key that states its side was worked out, but not built. Half of all existing keys would state the wrong one, so new keys would need a
mark, and authorities would have to go on accepting unmarked keys for existing relays to survive a wipe. A hostile relay would then use an
unmarked key. A relay without `--side` also learns its subnet's side only after it has shown its key.

The memory is saved, under the date of the network's founding, so a testing network that is founded again with other sides keeps its
relays. It takes about 30 bytes for each relay that a home has seen, and is written only when a list brings a new name.

Closing every circuit whose guard is merely delisted would be a simpler rule. It was not taken, because authorities that cannot reach
the relays would then cut every transfer. Letting wiped authorities ask the relays for the sides was not built: a relay's word about a
delisted subnet cannot be checked, so a few liars could bar any subnet from both sides.

## What remains

- A new home has nothing to remember, and relies on the other end. The two ends get the same list up to one poll apart. In that time
  the newcomer would have to choose the relay as its guard, although a relay that has just been listed is not yet stable.
- An operator can always run a second relay with a new key, in a new subnet, without naming its family. Nothing links the two, so no rule
  can refuse that. It gives the operator all that a change of sides would.

`tests/directory/test_sides.py` has the three cases, and a download during which the seeder's guard returns on the other side.
