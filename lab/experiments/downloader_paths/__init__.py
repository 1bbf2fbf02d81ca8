"""A comparison of the ways in which a downloader can choose its middle relays."""
