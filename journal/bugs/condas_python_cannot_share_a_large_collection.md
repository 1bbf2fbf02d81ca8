# A Python that was built for an old C library could not share a large collection

**Found by.** A tester of deployments.

**How it showed.** With conda-forge's Python, `share`, `publish` and `verify` ended with an `AttributeError` after 256 MiB of large
files, and a relay never answered over TCP.

**Cause.** The code took Linux to mean that Python has `os.memfd_create`. Comparing the names of conda-forge's Python 3.11 with
Debian's showed one more: without `socket.TCP_NOTSENT_LOWAT`, a relay's backlog for a reader over TCP stayed in the kernel, and not
in the fair queue.

**Fix.** Without that function, files are hashed in one process, and the TLS key passes through a private temporary folder, as on
macOS. On Linux the socket option is given by its number.

**Test.** `tests/system/test_as_deployed.py` runs every role without the names that such a Python lacks, and reads the source for
any use of them that does not ask first.

**Cost.** Such a Python hashes on one core.

**Failed attempts.** None.
