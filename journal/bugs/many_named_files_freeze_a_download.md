# Choosing 20,000 files by name froze a download

**Found by.** A tester of clients and connectors.

**How it showed.** In a collection of 100,000 files, nothing arrived in two minutes, and nothing was said.

**Cause.** Every name was compared with every path.

**Fix.** The paths are sorted once, and each name is looked up. Only a wildcard reads them all.

**Test.** `tests/client/test_choosing_by_name.py`.

**Cost.** None.

**Failed attempts.** None.
