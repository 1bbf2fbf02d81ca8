"""The daemon's API, the stub by which other processes call it, and its web page."""
