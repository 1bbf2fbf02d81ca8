# A daemon stopped, removed and refused downloads on the guess of `--update`

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** An update of Letters removed a running download of Maps. An update whose seeder was away stopped an unrelated download
(`update_of_an_offline_link_stops_another_download`). `get OTHER --update` was refused when it was run again.

**Cause.** A request stores the name that `--update` has guessed in `replace`, where a name that the user gave also goes. Only the store
told the two apart.

**Fix.** A guess counts once the manifest agrees, which `DownloadTask.replaced_name` decides for stopping and for removing. Since the
guessed download goes on meanwhile, it may be saved first. The update then still replaces it.

**Test.** `tests/client/test_guessed_updates.py`.

**Cost.** An earlier edition is fetched until the new one's manifest arrives. A guessed update that a later one overtakes before its
manifest has arrived stays listed, and fails when it arrives.

**Failed attempts.** None.
