# Another account could keep root's `stop` from stopping the daemon

**Found by.** An independent tester of the commands.

**How it showed.** An unprivileged process took the name of a daemon that waits for room, and ignored SIGTERM. Root's `status` listed
it as a daemon. Root's `stop` signalled it, waited 120 s, and failed without asking the real daemon, which ran on.

**Cause.** The name, which came with [the wait for room](a_full_disk_refuses_a_first_start.md), is a shared lock on one byte of `/`, so
any account can take it. Its holder was believed if the caller could signal it, and root can signal anything. The kernel also reports
only one holder, so a stranger's lock could hide a daemon that really was waiting.

**Fix.** A holder counts only if its real user is the caller or the home's owner. On Linux, every holder is considered.
macOS has no list of locks, so there the daemon also locks that byte of `~/Library`, which no other account can open.

**Test.** `test_another_account_is_found_only_for_a_folder_that_it_owns` and
`test_another_account_cannot_hide_a_process_by_taking_its_name`, and the test after it, which imitates macOS on Linux. All need root.
Nothing here has been tried on macOS itself. An account there that has no private `Library`, such as a service's, is not protected.

**Cost.** Root does not find another user's waiting daemon if that user owns neither the home nor, where it has yet to be made, the
nearest folder above it.
