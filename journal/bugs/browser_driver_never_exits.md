# A browser test waited for good for Playwright's driver to exit

**Found by.** A run of the slow tests, once.

**How it showed.** After a test had passed and its browser had closed, `sync_playwright` waited until the test's limit of 480 s.

**Cause.** Not proved. The stacks show that the driver, a Node.js process, was still alive. Playwright reads the driver's output to its end, so no pipe
was full, and that test forks nothing that could hold the driver's input open. The driver calls `process.exit` at most 30 s after its input has closed. Node.js has
[a known deadlock there](https://github.com/nodejs/node/issues/54918), between its main thread and its compiler's threads, which fits all this.

**Fix.** The tests kill a driver that is still alive 35 s after they told it to stop. Its browser has closed by then, and every assertion has run.

**Test.** `test_a_driver_that_never_exits_holds_up_no_test` in `tests/cli/test_browser.py`, which stops the driver with a signal.

**Cost.** None.

**Failed attempts.** The hang did not return in 177 sessions with a browser, in 77 starts of the driver with V8's flag for stressing its threads, or in 250 runs of
a script that exits while its functions are being compiled.
