"""The roles that a machine can play. Each is imported from its own module, so a relay loads only its own."""
