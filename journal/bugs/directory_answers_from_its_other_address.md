# A directory on `0.0.0.0` answered from another of its addresses

**Found by.** A review of release 0.3.0.

**How it showed.** A directory's fixed address was its machine's second. Home routers dropped its answers, so relays behind them were never listed.

**Cause.** A socket that listens on all addresses leaves the source to the routing table.

**Fix.** On Linux, such a socket notes the address to which each peer last sent, and answers from it (`IP_PKTINFO`, and its counterpart for IPv6). That holds
for relays too, in the C module and without it. If the machine has lost that address, the routing table chooses again.

**Test.** `test_a_socket_on_all_addresses_answers_each_peer_from_the_one_that_it_asked` in `tests/runtime/test_udp.py`, and the two after it.

**Cost.** Nothing for a socket on one address. On `0.0.0.0`, receiving and returning one cell from each of 32 neighbours took 3.6-3.7 microseconds a cell
against 3.4 before, and with six cells each it took 1.0 both ways (two runs on a busy machine, medians of 1,500 rounds). That is up to 2% of what a
saturated relay spends on a cell. `relay_cost` listens on one address, so it does not show this.

Somebody who forges a peer's address can turn its answers to another of the machine's addresses, until the peer's next datagram. So can a flood from over
16,384 addresses. On other systems, give `--listen` the address.

**Not built.** A socket for each address, which needs `SO_REUSEADDR`, and so would let a second relay start on the same port unnoticed.
