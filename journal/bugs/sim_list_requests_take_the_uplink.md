# Requests for the relay list took a relay's uplink

**Found by.** The independent review of e2e0ed49.

**How it showed.** One address asked on 128 links. With 0.4 Mbit/s it took 96% of a download's rate.

**Cause.** One request draws 32 cells, and each link's answers had a circuit's share of the uplink.

**Fix.** At a relay, all answers wait in one queue, which uses at most a tenth of the uplink and serves the sources in
turn. A part that has waited five seconds is dropped.

**Test.** `test_lists_take_a_tenth_of_a_relays_uplink_which_the_sources_share_equally` in
`tests/directory/test_cache.py`.

**Cost.** A whole list of 3,000 relays takes about two seconds from a 10 Mbit/s relay, even an idle one. Differences of
up to 32 parts are not delayed.

**Failed attempts.** None.
