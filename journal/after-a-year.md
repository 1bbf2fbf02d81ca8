# What every figure is after a year

An estimate that doubled every 94 s [crashed a download after 75 minutes](bugs/household_uploads_crash_a_slow_download.md), and no test ran that long. This entry
looks for others of its kind, by reading and by a soak.

## Reading

We searched the source for every multiplication of a stored value, power, shift, exponential, running total, fixed-width encoding and C integer, and followed those
that outlive one request. The times are calculations. Only the first three rows needed a change. Reading missed the third, which a rerun with real processes showed.

| figure | what bounds it | after a year |
|---|---|---|
| A line's peak, in either direction | **Nothing did.** Now 3.4 times what was just delivered | bounded |
| The saved uplink rate, in eight bytes | **Nothing did.** Now 1.25 times what was delivered | bounded |
| A witness's delivered rate | **Nothing did,** since its interval could be nearly zero. Now that is at least 30 ms | bounded |
| A line's rate in a climb or a measurement | Beyond the peak it rises only while it is used in full, or up to a ceiling. The slope's exponent stops at 20. A downlink's becomes "no limit" | bounded |
| A line's random loss, noise and lag; a downlink's path loss | Averages of bounded readings, with caps | bounded |
| A relay's downlink capacity | The rate of arrivals, forgotten after 300 s | bounded |
| A connection's rate | What was acknowledged, capped by what was sent, or the uplink's fair rate | bounded |
| The growth of a connection's cap after loss | It keeps multiplying, but any value from 1 on means "no cap" | may reach infinity, harmlessly |
| Round trips, reordering, delivery ratios, lanes' rates, demand, the packer's time, the loop's load | Fading averages, whose exponents are never positive | bounded |
| Penalties of relays and guards; rations of handshakes | They fade, and a power of them can only underflow to zero | bounded |
| The retry budget | 10 strikes | bounded |
| Back-offs of announcements, acknowledgements and rounds for the list | Exponents stop at 8, 16 and 16 | bounded |
| A peer's back-off and patience; the dialler's haste | Failures, visits and doublings stop being counted | bounded |
| A link's ping timeout; a greeting's back-off | 32 s; six copies | bounded |
| The interval between announcements, sent as a lifetime in two bytes | The longest lifetime of a slot | bounded |
| A quoted wait, rate hint, round trip or count of downloads, in two bytes each | Clamped before they are encoded | bounded |
| A relay's weighted uptime, in a signed 32 bits | Eight days above, and forgotten at minus one hour | bounded |
| The fair queue's virtual time, a double | At most nine for each cell | 3e13 at 100,000 cells a second, where it still resolves 1/256 of a cell |
| Counts of cells, timers and turns, in C | 64 bits each. The only `int` that varies is a wait of at most 1,000 ms | 3e12 of 9e18 |
| A connection's cell number, in four bytes of an acknowledgement | The sender closes the connection at 2³² cells, and the download opens another | reached after five days at 100 Mbit/s |
| A link's cell number | New keys every ten minutes, and a 32-bit counter that is meant to wrap | bounded |
| Timestamps of links and streams | Taken modulo their width | they wrap, as meant |
| An acknowledgement's time, in 64 bits of microseconds | | 3e13 of 2e19 |
| A descriptor's version, in six bytes | It starts below 2⁴⁰, and gains one for each change | no risk |
| A topic's serial at a ring relay, in four bytes | Nothing, while the topic has slots. It gains one for each changed descriptor | It would take 136 changes a second to one topic for a year. Honest topics move daily. A hostile flood of that length was not tried. |
| Serials, days, periods, pages and a month's traffic | Eight bytes, or four for a day | no risk |
| Totals in `status` | Python's integers | they grow, and are never encoded |

## The soak

`tests/promises/soak.py` runs a directory, eight relays, a publisher, a mirror, a gateway's reading room and a reader, with the directory's real periods. Every
line but the directory's changes its rate every few minutes, and has another program's queue for hours on end. Each minute, every figure in every `status` must be possible
for that line. Nothing may raise, a download must gain a piece every ten minutes, and all copies are compared.

| case | simulated | processor time, on a busy machine |
|---|---|---|
| one long download, with everybody awake | over an hour | 260 s |
| five spells, twelve hours apart | two days | 267 s on seed 1, and 294 s on seed 3 |

On a58953ad both cases fail, because the reader rates its 20 Mbit/s uplink at over four times that.

We meant every role to stay awake for days. But two idle seeders cost 15 to 19 ms for each simulated second, mostly for their pings and announcements, so five minutes
buy five hours. The directory and the relays alone cost 0.3 ms. They therefore never sleep, while the users' machines sleep between spells, and are not restarted. Other programs'
traffic is a sawtooth of delay and not packets, and takes no bandwidth.

A first draft gave each download 1.7 times its ideal time, and one missed that. Traces of such spells showed steady progress through relays that had yielded to their households,
down to 20 kB/s, so the soak now asks for progress and not for speed.

One run failed because a relay had 28 links, where the soak allowed two for each of the 13 machines. That check was wrong. A trace of another run showed five neighbours
that had each dialled a relay again, whose abandoned links stayed until their idle timeout, as they should. The count may now exceed 26 only for the 450 s that this can take.

A seed fixes the lines and the files. It does not fix the whole run, since daemons keep real homes, whose keys are random.
