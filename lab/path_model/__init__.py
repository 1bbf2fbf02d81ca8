"""The production transport on a model of a path, with no links, circuits or relays beneath it."""
