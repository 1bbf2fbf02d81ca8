# Readers over TCP delay quiet circuits

**Found by.** The independent review of a58953ad.

**How it showed.** Twenty honest readers on poor Wi-Fi delayed a stranger's echoes by up to 194 ms.

**Cause.** A stream's bytes are counted when they enter its socket, and not when they leave the machine.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.
