# Jobs of many queues take turns

A daemon that restarted with 2,000 collections needed 294 s to offer them all again. We blamed the work for each transfer,
but two thirds of the processor time was the kernel's. Each download has a thread, and every thread that waits for the GIL
wakes up every 0.2 ms.

These are single runs on a slow virtual machine, which count the downloads that were back 16 s after a start with 600.

| jobs at once | a job gives way after | back |
|---|---|---|
| any number | | 0 |
| 2 | 20 ms | 32 |
| 2 | 100 ms | 103 |
| 2, with threads that wake every 2 ms | 100 ms | 115 |
| **1** | **50 ms** | **141** |

The last was kept, but only above 32 queues, so that an ordinary download still writes, hashes and packs at once. The restart
with 2,000 then took about 140 s. Adding collections one by one became no faster. Spinning disks were not measured.
