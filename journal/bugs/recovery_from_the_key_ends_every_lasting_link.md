# Recovering from the key's backup ended every lasting link

**Found by.** A tester of restores and upgrades.

**How it showed.** A new computer published the same folders, with the old export. Every citation was then refused, and nothing had said so.

**Cause.** A collection that is new to a home gets a new id, and the import dropped the one in the export's `lasting_link`.

**Fix.** An export of the home's own catalogue gives back the name and the id of each collection that the home does not know, as `--cite-as` would.
The question before a first edition says that the links of the others end.

**Test.** `test_an_export_gives_a_new_computer_its_lasting_links_back` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** Taking the ids from a held edition that a replaced working key has signed was rejected unbuilt, since a thief could have
exchanged them.
