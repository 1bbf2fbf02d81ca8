# The page as a reading room

## The problem

People who tried c5145e2 as newcomers found a torrent client. Looking inside a collection created a download, and
playing a recording saved it for good. Five thousand files were one flat list in the order 1, 10, 11, 2. Text and PDF
could not be viewed, and Back left the page.

## Viewing is not a transfer

The `look` method fetches a collection's list of files into memory, and the content route takes a link. Nothing is
committed to the library, so there is nothing to clean up after a crash. The other option was a temporary download in a
hidden folder, which would have left a record of everything read. `daemon/player.py` reads each piece from a share or
download on this computer if it can. It never asks the network for the home's own collections, since that could point to
their owner.

The first version kept 64 pieces under way from the start, as for a download. Closing a recording after a few seconds
was then followed by about 20 MB of traffic, and the next photo took 2.4 s instead of 1.6 s. Our first guess was that
pieces were still waiting to be begun, but giving those up left the figure at 2.4 s. It stays in, because it helps in
the simulator's test of a reader who leaves. What cured the delay is a lead that starts at eight pieces, and grows by
one for each piece read.

`python -m lab.benchmarks.browser --trials 10`, on 32 cores with a load of 9 to 22. Each cell has the median, and then
the worst, in seconds.

| | before, at f07b4ee | after, at 32a7803 |
|---|---|---|
| A click on a search result plays | 5.9; 6.2 | 4.9; 5.5 |
| A seek plays | 2.9; 4.3 | 1.8; 2.5 |
| A first photo shows | 1.6; 1.7 | 1.5; 1.8 |
| The next photo shows, asked for at once | 1.5; 1.6 | 1.4; 1.5 |
| 50,000 files are listed, once their list is on this computer | not measured | 0.5; 0.5 |
| A range of them opens, or they are searched | not measured | 0.1; 0.1 |

Each run builds another random network, and two runs just before the second commit had medians of 5.5 and 6.0 s for the
click. So only the seek is clearly quicker. The trial also differs in one step: the old page downloaded the recording,
and the photo was asked for once that had ended. Over the playground's network, a newcomer waited 12 s for a list of
50,000 files to arrive and be shown.

## Showing a stranger's PDF

We tried each option in Chromium 156, with a document that calls `app.alert` when it opens.

| option | result |
|---|---|
| The browser's own viewer, in a frame | The document's script ran. |
| The same, served with `Content-Security-Policy: sandbox` | The script still ran. |
| The same, in `<iframe sandbox>` | The frame showed an error page. |
| Drawing pages in the daemon | Not tried. It would put a large native parser into the process that holds the keys. |
| **PDF.js in a sandboxed frame** | No script of the document runs. It adds 2.2 MB of other people's code, which we must keep up to date. |

The frame has an origin of its own, and its policy names no address at all. The page posts it the document and the
library. So even code that took over PDF.js would find no token, and could not load anything. It might still reach out
by WebRTC or by a name lookup, which a policy cannot forbid in today's browsers. Chromium starts no module worker in
such a frame, so a classic worker imports the module.

The whole document is fetched before it is shown, up to 300 MB, since each request for a range would cost seconds. The
character maps and standard fonts of PDF.js (2.5 MB) are left out, so Chinese, Japanese or Korean text that relies on
those maps may be missing.

HTML and SVG are shown as source text, which needs no sandbox. Recordings turned out not to be harmless: Chromium
recognises a streaming playlist that is named `.mp3`, and fetches the addresses in it. Only `media-src 'self'` stops
that. `tests/cli/test_hostile_files.py` has these attacks, and a control in which they succeed. The same files were
opened once in Firefox 153, where they also did nothing.

## Smaller choices

| question | chosen | instead of |
|---|---|---|
| How is the page redrawn each second? | Preact with htm: 13 kB, and no build step. | Updating each element by hand, as before, which needed markup and code for every field, with the text spread over both. |
| Where is the place kept, for Back? | In the history entry's state. The address is always `/`. | Addresses such as `#/collection/LINK`, which the browser would record and perhaps copy to an online account. The cost is that a collection cannot be opened in a second tab. |
| How does a folder of 50,000 stay quick? | It is cut into ranges of 250 that open like folders, so any file is two clicks away. | "Show more", 200 times; or drawing only the visible rows, which suits screen readers badly. |
| Thumbnails for the gallery? | None. The next photo is fetched ahead. | Each thumbnail would cost the whole photo, and would hold one of the browser's six connections. |
| Where is the text? | In `en.json`, in i18next's format, which translation tools read. | A script of functions. Refusals that the daemon words are still English, and some of them name commands. |

## What went wrong

- **A folder was published that the list did not show.** A newcomer added all subfolders while a slow preview was still
  running, and the button sent the draft, which the daemon expanded anew. The page now sends the very paths that it
  shows, and the button is off until the list is current.
- **A folder that had been left out came back.** Each change to the draft was checked by the daemon, and then replaced
  the draft that it had started from. So the second of two quick clicks on "Leave out" undid the first. A change is now
  applied to the draft as it is when the answer arrives, and the button is off until then.
- **Two readers of one collection pushed each other's pieces out of memory.** Each kept 64 pieces under way in a cache
  of 128, which also held those already read. Responses now share one lead, and a piece that is still wanted counts as
  used.
- **An owner looked for an earlier link of its own on the network**, if the share was paused or the daemon had just
  started. Every link that the home has on record now counts as its own.
- **A collection that had been left was sought for as long as another was read**, since all viewers shared one idle
  time. Each now has its own.
- **The page grew**, from 1,580 lines to about 2,550, of which 420 are its text.
