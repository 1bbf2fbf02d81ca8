# Taking turns at the guards

## The problem

`overload` was lost at its start. Its 200 downloads each built about 45 circuits before they reached
[the seeders' lines](waiting-line.md). For 40 s relays were 90% busy, and sent 15-80 cells for each useful chunk, where 6.3 is usual.
With 400 downloads each built 120 circuits, and the whole run's goodput was two thirds of that with 100. A line can only
help if it is joined before anything is built, and the only relays that a user reaches without a circuit are its guards.

## The rule

While its guards have no free place, a download fetches only its manifest, and then waits until one calls. A guard has one
place for each 1.1 Mbit/s. [The protocol](../docs/protocol.md#turns) has the messages.

- **The manifest comes first,** because a link does not show a size: one file has a manifest of 163 bytes at 200 kB, and 164 at 1.5 MB.
  The download can then see for itself that it is small, and no guard is told. A dead link is reported at once, too.
- **Until the first guard answers,** a download builds one lookup and one rendezvous circuit.
- **One ticket serves all of a user's downloads,** and a turn holds for circuits through every guard.
- **The downloader does the waiting.** A guard refuses nothing, so `--circuits`, players and pings never meet the line.

## Results

In the simulator, on seed 1, `overload` went from 1.68 / 2.62 times the ideal (p50 / p95) to 1.33 / 2.38, and from 8.28 relayed
bytes for each verified one to 7.51.
