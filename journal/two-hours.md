# Every role for two hours

`python -m tests.promises.hours` ran f5ea8307 on four cores, which tests also used. Twelve relays on loopback were killed 82 times, and the
archive published 65 editions. A reader fetched 10 GB, and all its 100 files were right. So were a daemon's 107 downloads and a mirror's 275 files.

| process | median MiB in each half hour | threads | descriptors |
|---|---|---|---|
| archive | 121, 137, 132, 121 | 7-8 | 13 |
| gateway | 118, 124, 127, 126 | 9 | 15 |
| mirror | 83, 88, 87, 85 | 7-8 | 11 |
| reader of 10 GB | 58, 59, 60, 70 | 5-7 | 10-13 |
| daemon that fetched each edition | 81, 91, 97, 101 | 4 | 10 |
| directory | 45 throughout | 5 | 12 |
| six relays that were never killed | 46 to 53 | 6 | 10 |

**The run failed,** because 4 of the visitor's 1,342 responses were cut short. That was not traced. Our guess is that a new edition ended the
link during each, since a gateway serves only what is listed. The visitor now tells
that case from any other: the bytes so far must be right, the link must have ended, and the new edition must give the whole file. The daemon's memory was still rising, ever more slowly, while its collection grew
from 1 to 66 MB. The reader's rose by 10 MiB in the half hour in which it finished.

## The second run

06dae33d passed, on four cores that it shared only in its last half hour. Relays were killed 77 times, and the archive published 66 editions. The 100
files of the 10 GB were right, and so were the daemon's 108 downloads and the mirror's 208 files. Six of 1,315 responses were cut, each by a new edition.
Threads and descriptors stayed level.

| process | median MiB in each half hour |
|---|---|
| archive | 133, 135, 140, 140 |
| gateway | 130, 129, 126, 131 |
| mirror | 86, 89, 87, 85 |
| reader of 10 GB | 60, 60, 60, 72 |
| daemon that fetched each edition | 83, 89, 93, 98 |
| directory | 46 to 47 |
| six relays that were never killed | 47 to 53 |

**The daemon's memory again did not level off,** although it stayed within the run's limit. We have not shown that its growing collection explains that.
