# A pooled disk refused part of a collection

**Found by.** A review of release 0.3.0.

**How it showed.** On mergerfs, `get --only` fetched everything and then failed with "Invalid cross-device link", as did every later `get` of that collection.

**Cause.** The pool put the new folder on another disk than the draft, and files were only ever renamed into it.

**Fix.** After that error the draft is copied to a working folder beside its final path, verified there, and renamed. An update whose folder cannot be
exchanged says so, and advises another folder.

**Test.** `tests/store/test_pooled_disks.py`.

**Cost.** Such a file is written twice. A repair that must move a file between the pool's disks still fails, with the system's error.

**Not built.** Copying whole folders for an update. Its recovery relies on each edition having exactly one name at every moment.
