# A command's paths, route and release were those of another process

**Found by.** A tester of the shared node, on real processes. A reviewer had predicted the route and the release.

**How it showed.** Two containers used one home. The second one's `share /data/box` gave out the first one's folder, and its `get` said
`saved` of files that it did not have. A command inside a VPN's network namespace sent through the node outside it. While root's command ran
the node, the home's owner waited for good.

**Cause.** Paths travel as text, and the node accepted any caller. The same held for a daemon.

**Fix.** Caller and node compare their standpoints (`daemon/standpoint.py`). Another release is refused. Another network namespace is
refused for any request that may send. If the mounts, root or account differ, both look at each path of the request, and must find the same
inode, the same mounts inside it and the same rights. That is repeated after a takeover. A caller that could serve every running request
takes the node instead of being refused, unless it is a daemon's. Root may use the node of the home's owner, but saves only into that
owner's folders. An owner who cannot reach root's socket is told so within a second. Exclusions are committed by the caller first, so no
such refusal holds one up.

**Test.** The first five tests of `tests/cli/test_standpoints.py`, and `test_a_command_takes_the_node_from_one_that_cannot_serve_it` and the
one after it.

**Cost.** One more round trip on a local socket for each session, and for each request to a daemon. No path is looked at unless the two
differ. Commands that once ran by the other process's view are now refused, with the reason `standpoint`. A program that writes to the
daemon's socket itself sends no standpoint, and gets the daemon's.

**Failed attempts.** The first version refused a folder that was made between the two looks, and left the node with a process that could not
serve its callers. Reaching the caller's files through `/proc/PID/root` was rejected unbuilt. The home records paths, and the caller may end
before a daemon's transfer does.
