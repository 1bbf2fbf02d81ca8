# The network file names its past

An authority with an empty disk used to guess from its colleagues' answers whether it was founding a network or joining one, and one
liar could make it guess wrongly. The operator now says which: `network create` writes the key `replaces`, which is empty for a new
network, and otherwise lists the earlier sets. Release 0.2.0 ignores the key, and a file without it is treated as before.

The file outlives the event that it describes, so its word counts only in a home that has the mark of `directory keygen` and no list.

| option | a hostile founder | a hostile member during a replacement | why it was not taken |
|---|---|---|---|
| A majority of new homes means a new network | helps | no help | The new member and one liar are such a majority. |
| Trust the earlier set for as long as the file names it | no help | helps | A retired key counted again after a wipe. |
| A handover that carries no relays | no help | no help | It needs a new format, and ordering handovers like other lists already stops [the rollback](bugs/withheld_handover_rolls_the_list_back.md). |
| The file's word, in new homes only | helps | helps | Taken. |

## Costs

- A replacement whose file was made without `--replaces` works, and the remaining authorities warn. But if a hostile one holds it up for
  two hours, that one and the new authority can found a second network. So can two new authorities that are added at once.
- A backup of a home from before its first list has the mark, and trusts the earlier set again when it is restored.
- The new authority shows relays before the handover, so `status` has `in_office`, which says when to publish the new file.

The polls of `directory/authority/catching_up.py` stay. A file cannot say that a disk is old, and a wiped authority must still learn that
from the others.
