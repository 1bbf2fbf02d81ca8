# Relays on home and mobile lines

Relay capacity is what downloads wait for at the peak, and many volunteers cannot be called: in I2P that was 44% of peers
(Hoang and others, IMC 2018). Such relays were worse than useless here. The authority probed from the port that the relay had
just knocked at, so a firewall passed the probe as a reply. The relay was listed, was told that it was ready, and then failed
every circuit that chose it.

## Testing reachability

| option | why not |
|---|---|
| A second socket for all probes | A router keeps a flow that it has once let in, so a relay whose port was later closed would stay listed. Changing the port would cost a handshake with every relay. |
| The short PROBE datagram of `doctor` | It would be the only routine datagram that is not a cell, and it does not show that a cell fits. |
| **A cell of noise from a fresh port** | Chosen. Every release answers it with a RESET, so older relays need no change. |

RESETs are rationed, so a flood of junk could have made a relay miss its calls, where an established link had been immune. A call
therefore carries a mac, and has its own ration. Older relays do not have that protection.

A NAT that filters by address alone, and keeps the port, still passes a call from an address that the relay has knocked at. Only a
second address at each authority would show that, and we have not built it.

## What such a relay can do

It can be a middle behind a guard to which it has a link already. Nothing else is safe or useful: guards, introduction points and
rendezvous points are called by strangers, and a seeder's middle must not have a public list of neighbours.

| question | chosen | and not |
|---|---|---|
| How does the guard reach it? | Over the relay's own link, once the relay has proved its key there. The link follows a change of address as a user's does. | A second link, called back to the observed address: twice the handshakes, and lost at each move. Hole punching fails between symmetric NATs, and shows a third party which links open. |
| Which guards? | Those for which a fixed hash of the two ids is below a threshold. | The best 64 by hash: a reader would have to rank every guard for every such relay, half a million hashes for each list. A daily reshuffle: readers with an older list would miss, and one hostile relay would see every guard in time. |
| What keeps a link open? | One PONG every 25 s, which gets no answer. | A PING and its PONG, which cost a capped line twice as much. |
| How is it listed? | At a reserved address for its side, with its subnet as a verdict. | At its real address. The merge, which old and new authorities must compute alike, would then have dropped it whenever it moved into a subnet of the other side. |
| Who decides? | The list. The relay always applies for its own address, and applies as outbound-only when that is refused. | A mode that the relay negotiates, which would need its own way back. |

A reader gives these relays a share of its middles that should just fill them: their share of all capacity, times five. Reachable
relays keep at least a tenth.

## A wrong guess: the checksums

The first version worked in the simulator and behind router namespaces, but the judge's symmetric relays never became ready. We
looked for a fault in the enrolment. The relays had not even got a list, and the authority's `InCsumErrors` counted the reason. When
Linux translates a segmented UDP send itself, on the way to a tunnel device, the segments leave with wrong checksums, and the sender
is not told. A reader behind a VPN with a masquerading rule would have been cut off in the same way. Now only authorities and
reachable relays segment. That costs the others about 1.5 microseconds a cell ([cell-cost](cell-cost.md)).
