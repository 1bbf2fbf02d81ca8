# A relay that restarted while most directories were down said that its address was wrong

**Found by.** An independent checker of the promises.

**How it showed.** A relay listened on all interfaces, at a public address that the list named. With two of three directories down, it
restarted, and said that its address was not a public one and that its operator should set `--announce`.

**Cause.** Such a relay starts with a placeholder for its address, and replaces it once a majority of the directories agree on the real one.
It passed on the one remaining directory's refusal of the placeholder as the reason for its wait.

**Fix.** While fewer than a majority answer, the relay gives that as the reason, and not a refusal of its address. It still does not know
its address until a majority is back, so meanwhile `status` takes `listed` from its key in the list, at any address. It used to say `false`.

**Test.** `test_a_relay_that_too_few_directories_can_tell_its_address_blames_the_directories` in `tests/directory/test_outbound.py`.

**Cost.** An address that is really wrong is not mentioned until a majority answers.

**Failed attempts.** None.
