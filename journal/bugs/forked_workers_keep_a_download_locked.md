# A program's forked workers kept another command's download locked

**Found by.** A tester of the shared node, on real processes.

**How it showed.** The `get` waited for "another Lanternfish command" for as long as a `multiprocessing.Pool` lived. A child that used its
parent's `Lanternfish` hung.

**Cause.** Only the node's lock and the connections were taken from a forked child. And a child has none of its parent's threads.

**Fix.** Every lock and mark is taken from a child. A child's call on its parent's `Lanternfish` is refused, and its `close` does nothing.

**Test.** The two tests of forked children in `tests/system/test_lock_files.py`, and the one in `tests/daemon/test_shared_node.py`.

**Cost.** One `fstat` for each lock.

**Failed attempts.** At first the table held only the descriptors' numbers. A lock that the garbage collector had closed stayed in it, and a
forked child lost the pipe that had got its number, which another test met once. The child now checks that a descriptor is still the same
file.
