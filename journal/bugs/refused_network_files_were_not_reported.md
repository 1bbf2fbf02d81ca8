# A network file that could not be followed founded a network, or was ignored

**Found by.** The independent review of e2e0ed49.

**How it showed.** A reading of the code found that an authority whose new file changed two of three authorities
silently left its network and founded another. One that was given an earlier file silently ignored it.

**Cause.** A file that could not succeed the last one was taken for a new network, and neither case had a message.

**Fix.** An authority that holds a list stays in that network, and warns that it refuses the file and why. Only a change
between a testing and a real network starts afresh. The new authorities see its list, and so found nothing.

**Test.** `test_changing_two_authorities_at_once_is_refused_and_founds_nothing`, and
`test_returning_to_an_earlier_network_file_is_refused_aloud`.

**Cost.** Founding another real network needs a new home and key.
