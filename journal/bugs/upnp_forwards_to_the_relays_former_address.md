# UPnP went on forwarding to a relay's former address

**Found by.** A review of release 0.3.0.

**How it showed.** A relay's machine got another address on the home network. Each renewal asked the router for the former one.

**Cause.** The library learns the machine's address only when it selects a router, and the client was kept until a request failed.

**Fix.** Each renewal finds the router anew, and gives the old lease back if the address has changed. An address given to `--listen` counts only
while the machine has it.

**Test.** `test_the_port_follows_the_machine_to_its_new_address_on_the_home_network` in `tests/operator/test_upnp.py`.

**Cost.** One discovery every ten minutes, on a worker thread.
