# A CSV file did not replace a value in the page's draft if its own was already published

**Found by.** An independent tester of the clients, by reading.

**How it showed.** A wrong title was typed or imported, and then a file with the published title was imported. The wrong one stayed in the draft.

**Cause.** The page inferred what the file said by comparing previews with and without it.

**Fix.** The preview names the fields that the file states, and the page puts exactly those in the draft.

**Test.** `test_an_imported_value_replaces_a_typed_one_although_it_is_already_published`.

**Cost.** The API's `preview_edition` has one more field, `imported`.
