# A change of authorities could be undone or forgotten

**Found by.** The independent review of e2e0ed49.

Scenes: `sim_old_disk_undoes_a_handover`, `sim_wiped_directories_forget_the_handover`.

**How it showed.** An authority with an old disk and the one that had been replaced signed lists together, and never
rejoined the others. After two authorities had lost their disks, nobody could join with an earlier invitation.

**Cause.** A node skipped any handover that was older than its own list, or that predated its network file.

**Fix.** A handover supersedes everything else that its signers sign. An ASK says which authorities the asker trusts, so
that it is sent the handover whatever its serial. Each header names the digest of all earlier handovers. A node that
lacks them says so, is sent them, and keeps them only if they match, so they can be neither hidden nor forged.

**Test.** `tests/directory/test_handovers.py`.

**Cost.** After a replacement, the header has 34 more bytes. A node that lacks handovers fetches one full list.
