# A relay with `--upnp` did not outlast its router's restart

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A relay that came up before its router, as after a power cut, refused to start. If a running relay's
router came back with another control address, every renewal failed, and the port stayed closed.

**Cause.** The router was looked for once, at the start, and a failure there was final.

**Fix.** Only a home's first start is refused. Otherwise the relay runs without the mapping, and looks for the router
afresh after every failure, once a minute.

**Test.** `test_a_relay_may_start_before_its_router_and_finds_the_router_again_after_a_restart` in
`tests/operator/test_upnp.py`.

**Cost.** A relay that has run before and gains `--upnp` behind a router without UPnP warns every minute instead of
ending.

**Failed attempts.** None.
