# `share` reported a failure, and the daemon gave the folder out two minutes later

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A folder's disk was unplugged after its first request had been accepted. The command said that the folder
did not exist. When the disk came back, the daemon issued the link and served it.

**Cause.** The daemon retries every failed transfer, but the command reported the failure as final.

**Fix.** The command says that the daemon keeps trying, and how to remove the transfer. The retry stays, because an
accepted request must outlast a full or absent disk. It gives out only the files that were approved.

**Test.** `test_a_first_share_that_will_be_tried_again_is_not_reported_as_a_plain_failure` in
`tests/client/test_overtaking.py`.

**Cost.** None. The exit status is still not 0.

**Failed attempts.** None.
