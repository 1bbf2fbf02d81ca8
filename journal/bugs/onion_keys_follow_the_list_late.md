# A relay dated and erased its onion keys one list late

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Found by reading. On a real disk, a key's term and its predecessor's day of grace began with the
second list that named the key. If the directories stopped after the first, they never began. The simulator hid this,
because its saves take no time.

**Cause.** The keys were reviewed when a list arrived, but against the list in use, which follows only once it is saved.

**Fix.** The keys are reviewed when a list comes into use, against that list and its date.

**Test.** `test_a_keys_term_begins_with_the_first_list_that_names_it_although_the_disk_takes_time` in
`tests/directory/test_onion_keys.py`.

**Cost.** None.

**Failed attempts.** None.
