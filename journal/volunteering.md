# Volunteering in one step

**The problem.** Every relay is capacity, and readers have idle lines. But a relay needed a terminal, two flags and `network.toml`, which
readers never see. It had no hours, and its only total counted its own upkeep: 1.2 MB before it had carried anybody.

| question | chosen | instead of |
|---|---|---|
| Where does the relay run? | In a child process, with a home of its own, on the `relay` command's own options. | In the daemon's loop, where a relay's pauses would time the owner's downloads, and its memory budget would count the library. |
| How does it end with its daemon? | It drains when its standard input closes. That also covers a killed daemon, and needs no signals on Windows. | A detached relay, which would go on showing the address after "Stopped.", with no page to stop it from. |
| Where are the terms? | In `volunteer.json`, whose mere name refuses hidden seeding, with or without a daemon. | Only the relay's lock, which is free between two starts. A share made then would have decided the matter. |
| What does a restored home do? | It forgets the terms. | Asking with the rest of the confirmation. The owner may have stopped because the address must no longer be seen. |
| Does `relay` obey too? | Yes: both commands use the default home, so that was the easiest way to give a seeder away. | Only the page. It costs a row in the upgrade notes. |
| What has it carried? | The cells that each hop counts anyway, added up when the status is asked for. | The uplink's total. Our first screenshot read "131 kB, for 0 routes". |

The relay is one more role in `library/roles.py`. Each side claims its role before it looks for the other, so two requests at once cannot
both pass. A hidden request that has served nothing yet, or the setting to seed downloads, also refuses the relay. Otherwise every
download from the page would have been refused afterwards.

That first had a race, which a test met once in eight runs: a request for a relay claimed its role for a moment before it was refused, and a
hidden share that was starting just then failed, and waited two minutes. The relay now also looks before it claims.

Hours reuse the rest that a quota causes. The relay reads the clock every five seconds, and sets no timer for the boundary, since laptops
sleep and clocks change.

**Faults, once, by hand,** on loopback with eight other relays, while readers downloaded 8 MB each and a script kept trying a hidden share.
The relay was listed again 12 s after it was killed, and 12 s after its daemon was. All 15 downloads were right, and all 25 shares were refused.
An earlier try waited in vain for the restarted relay to carry 200 kB. The second showed it carrying as little before the kill as after: it had a
tenth of the others' speed. So no daemon has yet been killed while its relay had circuits to drain. Under Wine, the relay also started, stopped,
and ended with its daemon.

**Left.** Other homes and machines on the same line cannot be seen. Hidden seeding [waits for the owner's word](bugs/hidden_seeding_follows_a_relay_at_once.md) after
the relay has stopped. The total carried starts again with the relay. The page does not offer UPnP.
