# One address with many links could hide a relay's real queue

**Found by.** The independent review of e2e0ed49.

**How it showed.** It was suspected from the code, and a test confirmed it. Beside 2,000 reports a second from one
address, five honest neighbours' reports of a real queue were never heard.

**Cause.** The uplink estimator accepted 400 reports a second, from whoever came first. One address may have 128 links.

**Fix.** No neighbour may supply more than an equal share of those reports, however many links it has. When the
estimator asks other neighbours for their view, it likewise asks three different addresses.

**Test.** `test_one_address_with_many_links_cannot_crowd_out_the_reports_of_a_real_queue` in
`tests/link/test_false_reports.py`.

**Cost.** A table of at most 512 neighbours.

**Failed attempts.** A share of 1/n among the n neighbours that had been heard left nothing for the next one.
