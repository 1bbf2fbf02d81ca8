# A switch in the settings sprang back for a moment

**Found by.** The project's own tests and measurements.

**How it showed.** `test_settings_are_saved_as_they_are_changed` failed once on an overloaded machine.

**Cause.** A switch returned to the daemon's value as soon as its change was saved, but that value was still the old one
until the settings had been read again.

**Fix.** A switch shows the click until the daemon reports it, or refuses it. The first fix waited for the daemon's value
to change, so after two quick clicks a switch ignored the next change that was made elsewhere. It now compares at each click.

**Test.** `test_a_switch_does_not_spring_back_while_the_saved_settings_are_read_again` and
`test_a_switch_that_was_turned_on_and_off_again_still_follows_the_daemon`.

**Cost.** None.

**Failed attempts.** None.
