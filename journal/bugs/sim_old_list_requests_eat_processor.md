# Requests that named old lists used up a cache's processor

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `sim_old_list_requests_eat_processor`, `sim_one_address_fills_a_directorys_processor` and
`sim_stranger_makes_relay_rebuild_the_list`, 3 to 8 Mbit/s of requests filled a core.

**Cause.** The cache dropped its oldest document when it was full, so requests in rotation missed every time. The serial
that the asker claimed also multiplied the number of documents.

**Fix.** A document depends only on the digest that the asker holds, and is built at most once for each consensus. If
the differences do not all fit, the oldest lists are forgotten. At most eight documents are built at once.

**Test.** `test_each_document_is_built_once_whichever_old_lists_and_serials_are_named` and
`test_a_burst_of_requests_builds_only_a_few_documents_at_once` in `tests/directory/test_cache.py`.

**Cost.** A node whose list has been forgotten gets the whole list, which now always carries every handover.

**Failed attempts.** None.
