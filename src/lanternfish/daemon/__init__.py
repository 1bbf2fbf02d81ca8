"""The daemon's API, the client through which other processes call that API, and the web page."""
