# The web page

## Plain files, and a token in a header

The page is a few small scripts with no build step, so what is served is what is in the repository, and nothing comes
from outside. [reading-room.md](reading-room.md) has its present design. [docs/api.md](../docs/api.md) lists the rules
that keep others out.

A cookie is the obvious way to let an `<audio>` element prove who it is, but browsers send a cookie to every port
of 127.0.0.1, including another user's server. So the API takes its token in a header, and content takes a ticket
in its address that reads one collection and does nothing else.

## Jumping in a recording

In Chromium against `make playground`, a jump took 5 to 9 s and a film took up to 17 s to start, although its
pieces were picked first. A piece waits behind each circuit's backlog, and then needs about three round trips
of repair, at 1.2 s each and 17% loss.

`python -m lab.benchmarks.seeking`: virtual time, the target's links, a hidden seeder with 20 Mbit/s, 10 seeds. The
wait is until two pieces at the new position are on disk.

| | median | worst |
|---|---|---|
| The pieces are picked first, and nothing more | 10.5 s | 12.8 s |
| Each is asked whole of four circuits that can send it within 2 s | 10.5 s | 12.8 s |
| Each is spread over all the circuits, once | 10.0 s | 14.1 s |
| Each is spread over all the circuits, four times | 7.2 s | 10.3 s |
| Spread once, and a half-asked piece is finished before other work | 9.1 s | 14.1 s |
| **Spread four times, and the same** | **7.2 s** | **11.5 s** |

The benchmark prints the last two rows; the others were steps on the way. The second changed nothing because no
circuit qualified: the download had 24 circuits of 60 cells a second. The last rule gains nothing in the median
here, but on a slow line the second piece was otherwise put off behind every piece that was nearer to done.
The copies cost each circuit at most 1.5 s for a jump, and are not made under a download limit.

Seven seconds is still slow. About three of them were the backlog, which a jump now takes back
([rules-off.md](rules-off.md)). Asking for a film's last piece along with its first, since many
formats keep their index there, made no difference that we could measure in the browser before the copies came in
(13 to 17 s, against 9 and 15 s).

## What the screenshots showed

A prompt cut off in its field, and "50 min left" for a download that was a second old and took half a minute.
There is now no estimate until a piece has been verified.
