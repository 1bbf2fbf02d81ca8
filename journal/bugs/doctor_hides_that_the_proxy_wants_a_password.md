# `doctor` and `get` hide that a proxy wants a password

**Found by.** The independent review of a58953ad.

**How it showed.** They reported a refused port, or advised another network.

**Cause.** Only a call's first failure is kept.

**Fix.** Of all failures, the one reported is a fault in the proxy's setting, then any other of the proxy, and then one of port
443. `doctor` and every waiting command name it. `get`, which advised another network, no longer does so for a password.

**Test.** `test_a_proxys_wish_for_a_password_is_reported_although_it_first_refused_another_port` in
`tests/runtime/test_streams.py`. `test_a_fault_in_the_proxys_setting_is_named_in_place_of_the_advice_to_give_up` in
`tests/directory/test_tcp_fallback.py`.

**Cost.** None.

**Failed attempts.** None.
