# Lanes: showing each guard through one middle

## The problem

A seeder used to combine any of its three guards with any of eight lasting middles. A peer chooses the last hop, so it
sees the middle, and can measure the round trip and the loss behind it. That gave eight equations with one unknown, the
guard. [We patched one measurable thing after another](side-channels.md), and adapted attacks still named a guard in
minutes: padding fails on long links and under a flood of handshakes, and nothing can pad loss.

A **lane** is a guard with one lasting middle of its own. One equation with one unknown says almost nothing, whatever is
measured. Four more rules keep it to one equation:

| rule | the attack that it stops |
|---|---|
| A middle is replaced only because of the list, and is waited for a day while three other lanes are left | Each new middle is another equation. A peer knows the middles, and can flood one off the list in two minutes |
| The seeder adds a secret delay of 0-220 ms, drawn with the middle, half each way | Comparing a lane's round trip before and after churn has replaced its middle |
| A peer's circuit takes only a warm lane, and a guard's handshake with the middle lasts while the seeder keeps coming | Timing that handshake, which crosses the guard's link to the middle alone |
| Guards and seeders never answer a stray cell, and send DESTROY three times | Timing that answer (`stray_cells`) |

## Choices

**Stand-in lanes.** Each of the six guards in the sample has its lane, and the first three that work are in use. A spare
middle for each guard would expose fewer guards, but a flood of the first middle would then yield a second equation at will.

We first meant to rest a lane whenever a guard blamed its middle. But a last hop can cause that: it answers and destroys at
once, and whenever the answer is lost, the guard reports a dead middle. So such a failure only makes the lane a suspect, and
the seeder tests it with a last hop of its own choice. The same tests keep idle lanes warm, so no standing circuit is needed.

**Where the delay is added.** A guard could add it, as it adds padding, but only after a change to the wire that earlier
relays would refuse. Adding all of it to incoming cells would be simplest, since the seeder makes a cell only when it can
leave. But a peer can send an introduction down one lane and watch the circuit come up another, and so compare one-way
times. So outgoing cells wait too, after the uplink's shaper.

**Spreading circuits.** A lane is as slow as its slower relay, so middles are drawn from fast relays, and circuits are
spread by the smaller capacity. Using the guard's exact capacity would have been a new leak: a peer can open hundreds of
circuits, count them by middle, and look the ratio up in the list. So a lane keeps its guard's capacity rounded to a power
of two, as it was when the middle was drawn.

**What stays.** Downloaders draw a fresh middle for each circuit, so they still need padding, and the count of path bias.
Seeders use neither.

## Drawing again when capacity has returned

If the fast relays die and come back under new keys, users keep the slow guards that they took meanwhile, for months. So a
guard or middle is drawn again once its pool has twice the capacity that it had at its lowest. The rule reads only the list,
and spends the usual budget of draws. To trigger it, an attacker must remove and restore half of a side, or supply half.

## Replayed first messages

A guard could keep a CREATE, deliver it again days later, and see from the tallies which collection gained a seeder or
readers (`replayed_create`).

| option | why not |
|---|---|
| Remember every CREATE for the life of the onion key | Ten days of a flood fit no table. And a guard can withhold a CREATE, so that the late copy is the first |
| A timestamp in the request | It shows the user's clock, which links its circuits, and leaves a window as wide as clocks may be wrong |
| **Act at the circuit's first authenticated cell** | Chosen. An announcement takes one more round trip, and so do a lookup's pages after the first |

INTRODUCE, WAIT and JOIN still act at once, since a round trip there would delay every connection. A replayed WAIT or JOIN
concerns only whoever knows its cookie. A replayed INTRODUCE takes one place in the introduction point's queue for a moment,
and is then dropped by the seeder, which remembers its last 32,768 introductions.
