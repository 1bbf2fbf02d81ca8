# Addresses at a gateway

**The problem.** A gateway's address never changed as one browsed, so a phone could neither bookmark nor cite anything.

| design | why not, or why |
|---|---|
| The link in the fragment | The server never sees it, so there is no status for HEAD or a link checker. |
| A path, such as `/c/KEY/NAME/FILE` | The page's own addresses are relative, so each depth needs a base. Proxies decode and merge parts of paths. |
| **`?link=` and the lasting link** | Chosen. Every page has the same depth, so any sub-path works. Lanternfish already finds a link in any text, so it opens the address too. |

**A wrong guess:** that the copied link could simply follow `?link=`. A lasting link's checksum covers its `#page`, which a browser does not
send, so the gateway would have called it mistyped. The page is therefore added after the checked link.

The address follows a document's page, but not a recording's second, since each change of address is an entry in the browser's history.

A feed made by comparing editions would remember what was withdrawn. So each entry of the catalogue has the day on which it was last
added to, and the feed is a search of the current edition. A time of day would tell later readers when a hidden publisher works.
