# Bugs

Each file here records one bug that was found in e2e0ed49, or in any later commit. A file is named
after the scene that first showed the bug. Scenes with one cause share a file, which names them all. A name that begins
with `sim_` is a scene in the simulator.

Each file has a title that says what went wrong, and then these paragraphs:

- **Found by.** Who found it, by their role.
- **How it showed.** What a person or a test saw.
- **Cause.** The mistake in the code or in the design.
- **Fix.** The rule that now holds, or "Open" if the bug is still there.
- **Test.** The test that fails without the fix. For an open bug, it is marked as a strict expected failure.
- **Cost.** What the fix cost in speed or availability, and any change to a format or to the protocol.
- **Failed attempts.** What was tried and did not work, if anything.

The open bugs are also listed under [known issues](../../docs/known-issues.md).
