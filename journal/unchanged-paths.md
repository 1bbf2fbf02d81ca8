# Unchanged paths

A request read no untouched file, but it still listed each path twice, built its manifest three times, and rewrote its
records. Correcting one title among 5,000 collections therefore took as long as scanning them all.

Now a scan leaves a fingerprint of its inputs, and the review, which lists the files anyway, compares it. If the scan would
repeat itself, the path keeps its link.

| question | decision | rejected |
|---|---|---|
| What shows that nothing has changed? | Each file's name, size, date, inode number and change time, with the rules, the path's links and the hash cache's checksum. | The folders' dates, which an edit in place leaves alone. |
| How is rot kept out? | [As before](files-in-doubt.md). The link keeps its recorded hashes, and a check that finds rot changes the cache, and so the fingerprint. | Reading the files, which takes hours. |
| A disk without change times, or a file dated in the future? | That path is always scanned. | Reading such files during the review, which would delay the request's acceptance. |
| A separate command for descriptions? | No. One rule also speeds up the correction of one file. | A second way to sign an edition, with its own checks of exclusions. |
| Who is asked before collections are withdrawn? | A person at a terminal. | Everybody, which would stop existing scripts. |
