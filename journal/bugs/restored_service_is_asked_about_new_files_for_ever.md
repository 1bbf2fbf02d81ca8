# A copied home asks about every new file from then on

**Found by.** An independent tester of the fixes to checks and restores.

**How it showed.** A service that had never excluded anything exited at each new file, after its home was copied to a new disk.

**Cause.** Without its record, the home cannot know that no later exclusion was lost, and such a pattern could match any new file.

**Fix.** Open. The question is kept, because leaking such a file would be worse.

**Test.** The project has none yet.

**Cost.** None.

**Failed attempts.** None.
