# The guide's container stayed down after a reboot

**Found by.** A review of release 0.3.0.

**How it showed.** By reading. A relay that is stopped exits with 0, and the guide gave `--restart on-failure`.

**Cause.** That policy ignores a clean exit, and Podman restarts nothing after a reboot without `podman-restart.service`.

**Fix.** The guide gives `--restart always`, names that service, and labels the network file for SELinux.

**Test.** `test_the_guides_container_comes_back_after_a_clean_stop` in `tests/test_documents.py` reads the guide. No container was run.

**Cost.** None.
