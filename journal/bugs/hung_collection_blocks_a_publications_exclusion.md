# A hung disk under one collection blocks a publication's exclusion from another

**How it showed.** A request to publish with a new exclusion lists the folders of all its collections before it records
the exclusion. If one of their disks hangs, the file stays served, and the command does not return. Later requests to
publish wait behind it.

**Cause.** A publication is reviewed and committed as a whole, on one job queue.

**Fix.** Open. `share FOLDER --exclude` and the page's exclusions read only their own folder, and withdraw the file from
the catalogue too. A fix would commit each path's exclusions on that path's queue before the review. It must still spare
content that another of the request's collections goes on giving out, which it cannot know without reading them.

**Test.** `test_a_publication_withdraws_a_file_before_it_reads_its_other_collections` in
`tests/client/test_withdrawing.py`, a strict expected failure.

**Cost.** None.

**Failed attempts.** None was made.
