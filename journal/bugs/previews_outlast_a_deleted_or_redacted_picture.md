# Previews outlasted a deleted or redacted picture

**Found by.** A tester of mirrors and takedowns.

**How it showed.** The publisher went on sending previews of a picture that had been deleted, and of one that had been blacked
out, also after a restart.

**Cause.** A collection's previews were served for as long as its link was, whatever the check of its files had found. The
publisher's own gateway read them from the cache in the same way.

**Fix.** Previews are served only after the first check of the files, and without the pieces that hold a preview of a file which
readers cannot get. The home's own gateway and page ask the same list. A collection's part of the descriptions is withheld in the
same way while a file that it describes is lost, unless the whole collection is away.

**Test.** `test_a_preview_is_given_out_only_while_its_picture_is` in `tests/client/test_restrictions.py`, and
`test_a_publisher_gives_out_no_description_of_a_file_that_it_has_deleted` in `tests/client/test_described_files.py`.

**Cost.** Small previews share pieces, so those beside a lost picture's cannot be had from the publisher either, until the file is
back or a new edition is signed. A deletion is noticed at the next check, within about five seconds in a small archive. Readers
take all of a catalogue's descriptions or none, so they then get none from the publisher. The file's name, and a cover that was
made from it, are part of the signed edition, and stay until the next.

**Failed attempts.** None.
