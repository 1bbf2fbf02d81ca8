# A read-only folder made an update take the user's files out of the collection

**Found by.** An independent tester of the clients.

**How it showed.** A download held a user's notes and a folder of mode 555, as a copy from a disc leaves it. `get --update`
swapped the editions, and then waited for ever with "make the folder writable". The notes and that folder were in
`.lanternfish/replaced`, which no event named.

**Cause.** Moving a folder to another parent, or deleting from it, needs permission to write to it. That was first needed
after the swap. The tests run as root, which has every permission.

**Fix.** When it starts, and again just before the swap, an update checks that it may read every folder and change each that
it must move or empty. If not, it names the folder and changes nothing. What it has fetched is kept.

**Test.** `test_an_update_refuses_a_folder_that_it_could_not_empty`.

**Cost.** An update lists the collection's files twice more. It fails on a write-protected collection, where it used to wait.
