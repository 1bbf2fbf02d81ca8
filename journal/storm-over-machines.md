# The storm over whole machines

The older storms held at e2e0ed49, although that commit had over a hundred [bugs](bugs/README.md). They used one command
for each person, honest neighbours, right clocks and one disk for everybody. `tests/promises/machines/` was written by
somebody who did not write the code, to check [the list of promises](../docs/promise-list.md) without those limits.
[docs/promises.md](../docs/promises.md#the-storm-over-whole-machines) says what it does.

## Can its checks fail?

Every check forges a violation in the record of every run, and must catch it. That shows that the check reads the
record, but not that the storm reaches the bug. The runs against e2e0ed49 show that for most of the newer scenes.

## The runs
