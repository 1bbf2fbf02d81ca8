# The guide's nginx block logged who read what, and gave up after a minute

**Found by.** The independent review of a58953ad.

**How it showed.** When a response was cut short, nginx wrote the visitor's address and the link to its error log. In
`guides_nginx_gives_up_after_a_minute`, a seeder's pause of 75 s failed a download.

**Cause.** The block turned off only the access log, and kept nginx's default wait of 60 s. It had never been run under faults.

**Fix.** The block discards the error log too, and waits for a day.

**Test.** `tests/cli/test_gateway_behind_nginx.py`, which takes the block from the guide.

**Cost.** The operator no longer sees nginx's errors for that location. CI installs nginx.

**Failed attempts.** None.
