"""The daemon's API and its web page."""
