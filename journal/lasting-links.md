# Lasting links

A link to exact bytes dies at the collection's first correction, so nothing could be cited.

| question | decision | rejected |
|---|---|---|
| What names a collection across editions? | The catalogue's key and the entry's name, which is how updates and mirrors already pair editions. | A random identifier, which existing catalogues lack, and which a publisher on a new computer would lose. |
| Does a link survive a renaming? | At first only [if the publisher said so](one-match.md), and [now](one-place.md) unless the publisher ends it. | Listing former names, since a name may be changed in order to hide it. |
| Which scheme? | `lanternfish:collection-`, which desktops already hand over, and which earlier releases refuse. | A path after the catalogue's link, which earlier releases would silently ignore. |
| Does opening one subscribe? | Yes, since the stored pointer is the only defence against a rollback. | A lookup that leaves no record. |
| Is an exact link redirected to its successor? | Never. The reader is told, from stored catalogues only. | Looking catalogues up when a download stalls, which a seeder could provoke. |
| Which older editions do mirrors serve? | Those that the newest catalogue names, if the mirror holds them. | All of them, since an edition may be a redaction. |

The publisher checks every allowed edition again whenever it signs, and drops any that has an excluded, hidden or withdrawn
file. It can do so only for links of which it has a record, so a new computer keeps its
catalogue's allowances only until something is excluded.
