# When a draft may go

An update deleted twenty complete files, because they were in a draft and drafts counted as scratch. The rule is now that **a
complete file in a draft is a user's file, unless the user discards it.** `trim_draft` applies it, for updates and for mirrors.

| option | for 200 complete files in 200 folders | decision |
|---|---|---|
| Move each to `replaced`, and then delete the draft | 200 renames and 202 new folders, before any room is freed | It was the rule, and stopped half way on a full disk. |
| Delete the rest, and then move the draft | One rename and at most two new folders, after room has been freed | **Chosen.** |
| Move the draft whole | One rename | Rejected: files with holes would look like sound ones. |

These are counted, not measured. Files that are kept under a number, because the disk refuses their name and nobody chose them, are
still deleted with their draft.

The model's scene `sampling` checks the rule. Its first two versions passed on a58953ad, in about 500 steps each. Every edition had a
new index, so the earlier one was always set aside, and the draft survived beside it. With an index that two editions share, it
finds the lost file there, on the seed that CI uses. One version failed on both commits, by forbidding an edition to adopt a saved part.

## The same mistake elsewhere

These are all the calls in `store`, `client`, `archive` and `library` at a58953ad, listed by a walk of their syntax trees. The
verdicts come from reading. A doubtful one has not been reproduced.

### 46 calls that discard

Could it delete complete content that exists nowhere else?

| module | functions | verdict |
|---|---|---|
| `store/destination.py` | `discard_partial_data` | **Fixed.** It wrote before it freed room, and broke a saved file's piece. |
| `store/destination.py` | `discard_drafts_taken_over` | **Fixed.** It went by path, and by a root without its size. |
| `store/destination.py` | `_clear` | Sound: only after a discard or a retirement, or if no manifest was ever stored. |
| `store/ledger.py` | `_connect` | Sound: a ledger that fails its check twice, and no file. |
| `store/locations.py` | `write_spare`, `load_nameless_files`, `move_to_final_paths`, `recover_interrupted_moves`, `record_mended`, `_copy_to_draft` | Sound: each deletes a copy of a file that stays, or is about to be written. |
| `store/pieces.py` | `_scan_existing_files` | Sound: the draft of a file that is at its final path. |
| `store/place.py` | `delete_lock_file`, `_delete`, `delete_lock_files_in` | Sound: locks and finished journals. |
| `store/saved.py` | `reopen_to_earlier_releases`, `unmark_other_saved_editions` | Sound: stamps and marks. |
| `store/swap.py` | `prepare`, `_move_back` | Sound: a mark, and a name that a verified file then takes. |
| `store/swap.py` | `_move_record` | Sound in itself, but it moved the draft to where `finish` deleted it. **Fixed.** |
| `store/unfinished.py` | `forget_draft` | **Fixed.** The marker went even after an error, so nothing tried again. |
| `store/update.py` | `resume` | Sound: a marker. |
| `store/update.py` | `finish` | **Fixed.** It deleted a draft with its last copies. |
| `client/client.py` | `change_transfer` | Sound: the user asked. It skips a download whose latest request was saved, even if an earlier one left a draft. |
| `client/tasks/download.py` | `_conclude`, `discard_partial_data` | **Fixed.** Their errors were suppressed. |
| `client/tasks/fixity_check.py` | `log_repair` | Sound: only once everything has been repaired. |
| `archive/consent.py` | `end`, `withdraw_consent_to_repair` | Sound: notes. |
| `archive/copies.py` | `discard_abandoned_repairs`, `_discard_abandoned_repairs_in` | **Doubtful.** A failed repair's fetched file goes while the copy's is still damaged. The mirror fetches it again, if it can. |
| `archive/copies.py` | `_delete_empty_copy` | Sound: checked again under the lock. |
| `archive/copies.py` | `_recover` | **Fixed** in its caller, which [believed a stranger](bugs/mirror_deletes_on_a_strangers_word.md). |
| `archive/edition_cache.py` | `delete_all_except` | Sound: earlier catalogue files, as documented for `--disk`. |
| `archive/repair.py` | `discard_scratch`, `_swap` | Sound: the fetched files are in place, or no longer needed. |
| `archive/repair.py` | `_refuse_if_replaced` | **Doubtful.** After an update, a fetched file of the earlier edition goes, while its damaged version is kept. |

### 127 uses of `suppress`

Could it report success for work that was not done, or hide where a file is?

| module | functions | verdict |
|---|---|---|
| `store/destination.py` | `close`, `_clear` | Sound: an empty folder stays. |
| `store/destination.py` | `discard_drafts_taken_over` | **Fixed.** It now passes over only a draft that is in use. |
| `store/disk.py` | `copy_permissions` | Sound: some disks have none. |
| `store/exclusions.py` | `_contents` | Sound: a pattern that matches nothing is refused. |
| `store/hashes.py` | `with_moved_records`, `_records_before_renaming`, `note_alias`, `note_damage`, `refresh_cached_mtimes`, `restore_cached_hashes`, `write_checksummed_cache` | Sound: a cache. |
| `store/locations.py` | `_copy_to_draft` | Sound: the first error is raised. |
| `store/mounts.py` | `contains_mount_point`, `disks_of` | Sound: a rename then fails, or two disks share a queue. |
| `store/place.py` | `replace_edition`, `settle_places_in` | Sound: the journal stays, and the next holder of the lock raises. |
| `store/saved.py` | `name_of_former_edition`, `reopen_to_earlier_releases`, `unmark_other_saved_editions` | Sound: hints, which recovery on a full disk must do without. |
| `store/swap.py` | `complete`, `_move_record` | Sound: `finish` repeats the merge and raises, and a locked record is copied. |
| `client/catalogue_finder.py` | `find_catalogue` | Sound: a shortcut. |
| `client/check_logs.py` | `logs_of_home`, `next_entry_order` | Sound: the clock stands in. |
| `client/client.py` | `save_resume_data` | Open: [a save that a full home could not record](bugs/full_home_forgets_that_a_download_was_saved.md). |
| `client/client.py` | `_watch_other_commands` | Sound: tried again each second. |
| `client/newer_editions.py` | `run` | Sound: tried again. |
| `client/tasks/catalogue_mirror.py` | `run`, `_earlier_editions_held`, `_fetch_and_seed` | Sound: each download reports the disk. |
| `client/tasks/citations.py` | `resolve_link` | Sound: only a notice is lost. |
| `client/tasks/download.py` | `_remove_as_superseded` | Sound: it stays listed as failed. |
| `client/tasks/download.py` | `_until_saved`, `discard_partial_data` | **Fixed.** Both are reported. |
| `client/tasks/fixity_check.py` | `_append` | Sound: a second log. |
| `client/tasks/publish.py` | `_announce_previous_edition` | Sound: the next announcement raises. |
| `client/tasks/saved_copy.py` | `_look` | Sound: no verdict is drawn. |
| `client/tasks/subscriber.py` | `_resume_stored_edition`, `prune_editions`, `_fetch` | Sound: tried again. The wait beside them was silent, which is [fixed](bugs/full_mirror_serves_what_its_catalogue_withdrew.md). |
| `client/tasks/verify.py` | `_disks_behind` | Sound: the check reports it. |
| `archive/bag_export.py` | `export_as_bag` | Sound: the copy is verified afterwards. |
| `archive/bag_format.py` | `parse` | Sound: it raises afterwards. |
| `archive/bags.py` | `require_valid_bags` | Sound: a cache. |
| `archive/consent.py` | `end` | Sound: a note stays. |
| `archive/consent.py` | `withdraw_consent_to_repair`, `_notes_in` | **Doubtful.** If another account's note cannot be deleted, its repair goes on unmentioned. The file is set aside, and not lost. |
| `archive/copies.py` | `was_deleted_by_mirror`, `_is_occupied`, `_discard_abandoned_repairs_in`, `_delete_empty_copy` | Sound: each falls on the side of keeping. |
| `archive/copies.py` | `measure_replaced_files`, `_left_by_repairs`, `_listed_in`, `_folders_of_repairs`, `_list_damaged_files` | Sound: only a count suffers. |
| `archive/downloads.py` | `as_spelled_on_disk`, `_names_of`, `_downloads_containing`, `unedited_downloads`, `refuse_path_overlapping_download`, `moved_download_entered_as` | Sound: searches of folders that may be other people's. |
| `archive/edition_cache.py` | `find_newest_edition` | Sound: a damaged edition is fetched again. |
| `archive/editions.py` | `record_and_deduplicate` | Sound: both files stay. |
| `archive/fixity.py` | `_extended`, `_expected_before_accepting` | Nothing is deleted. They belong to the baseline's own fixes. |
| `archive/fixity_log.py` | `read_entries`, `last_order` | Sound: no log yet. |
| `archive/repair.py` | `_was_killed_between_renames`, `refresh_saved_mtimes`, `_source`, `_replace_file`, `_salvage` | Sound: more is asked or fetched, or a disk has no permissions. |
| `archive/repair_plan.py` | `change_time_of` | Sound: the file is absent. |
| `library/damage.py` | `forget_repaired_files` | Sound: the file stays listed as damaged. |
| `library/database.py` | `open` | **Doubtful.** A home that cannot be stamped says nothing. |
| `library/database.py` | `_prepare` | Sound: a withdrawal must not wait for room. |
| `library/earlier_homes.py` | `may_be_original`, `delete_earlier_files`, `_load`, `_identities` | Sound: the home is held, or the deletion repeated. |
| `library/guard.py` | `begin_new_home` | **Doubtful,** as `open` is. |
| `library/keys.py` | `_working`, `_read_hex` | Sound: the callers refuse. |
| `library/known_files.py` | `note_download` | **Doubtful.** On a full home, a download's fingerprints wait for the daemon's next start. |
| `library/known_files.py` | `note_mirrored_copy`, `_use_index` | Sound: an index that is rebuilt. |
| `library/library.py` | `_withdraw_despite_refusal`, `_make_reserve` | Sound: the request's own refusal is raised, and the reserve is made again. |
| `library/links.py` | `request_completion_transaction` | Sound: a cache, and a lock that the seed takes too. |
| `library/migration.py` | `read_legacy_state`, `delete_legacy_files`, `import_catalogues`, `_decoded`, `_count_records`, `_intact_transfers` | Sound: what is readable is salvaged. |
| `library/roles.py` | `_require_kind_of_home` | **Doubtful,** as `open` is. |
| `library/roles.py` | `_forget` | Sound: a lock's file. |
| `library/rollback.py` | `save`, `_retire` | **Doubtful,** as `open` is. |
| `library/rollback.py` | `__init__`, `decrypt`, `_read`, `_network_of` | Sound: an unreadable record vouches for nothing. |
| `library/rows.py` | `_typed`, `_decode` | Sound: the row counts as damaged. |
| `library/served_links.py` | `unshared_file_warnings` | Sound: only a remark is lost. |
| `library/stamps.py` | `list_stamps`, `delete_stamps_except` | Sound: repeated at the next commit. |
| `library/subscriptions.py` | `load_edition` | Sound: it counts as not fetched. |
| `library/usage.py` | `__init__` | Sound: statistics. |
| `library/validation.py` | `absolute_path` | Sound: it raises afterwards. |
| `library/withdrawals.py` | `_excluded_files` | Sound: what cannot be read cannot be served. |
