# Relays heard of a replacement up to 45 minutes late

**Found by.** The project's own tests and measurements.

**How it showed.** On seed 97 of the simulated days of faults, five relays of eight still held a list of the earlier set of
authorities 45 minutes after it had been signed, and so still trusted the retired key.

**Cause.** A relay fetches a list when an authority's probe names a new one. The probe identifies its sender by seat, and a
handover can move every remaining authority to another seat. The relay then checked each probe against the wrong key, ignored
what it announced, and waited for its routine poll.

**Fix.** A relay recognises any of its authorities' credentials, whichever seat the probe names. It tries the nearest seats first.

**Test.** `test_relays_hear_of_a_handover_at_once_although_it_changes_every_seat`.

**Cost.** A forged probe costs one verification for each authority, within the same limit for each address. Relays of earlier releases still wait for their poll.

**Failed attempts.** Recognising only the credentials that the relay had verified before left one that restarted seconds before
the handover on the earlier set for 48 minutes.
