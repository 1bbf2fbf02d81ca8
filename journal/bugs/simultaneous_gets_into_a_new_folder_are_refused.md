# Simultaneous downloads into one new folder were sometimes refused

**Found by.** An independent tester of the clients.

**How it showed.** Of 320 requests, made eight at a time, about nine were refused with "No such file or directory. Choose another
folder."

**Cause.** A download that has stored nothing removes the empty `.lanternfish` when it closes. That could fall between another
download's look at that folder and the creation of its own folder inside.

**Fix.** A download makes its folders again if one has vanished meanwhile, up to ten times.

**Test.** `test_a_download_starts_although_another_tidies_up_their_folder_just_then`.

**Cost.** None.
