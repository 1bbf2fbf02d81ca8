# Four faults of the gateway's HTTP

**Found by.** The independent review of a58953ad, by reading.

**How it showed.** A visitor who used many addresses of one IPv6 /64 made others lose their connections. `--listen [::]:7480`
let in no IPv4. `HEAD` got status 405. `curl -OJ` named files by their number.

**Cause.** The limit on connections counted addresses, where the other limits count visitors. The socket was for IPv6 only, the
routes refused `HEAD`, and only `filename*` was sent.

**Fix.** All limits count visitors, also when IPv4 addresses arrive written as IPv6 ones. The socket takes both families. The
gateway and the owner's page answer `HEAD`, and send a plain `filename` too.

**Test.** One for each, in `tests/daemon/test_gateway_server.py`.

**Cost.** None.

**Failed attempts.** None.
