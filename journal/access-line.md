# Sharing an access line

**The problem.** The uplink estimator and the downlink's budget each took any queue for their own, and cut again for as
long as it stood. Another program's upload, or a longer path, all but stopped a transfer. Loss without a queue went
unnoticed. [The architecture guide](../docs/architecture.md#an-access-line) describes the estimator that replaced them.
