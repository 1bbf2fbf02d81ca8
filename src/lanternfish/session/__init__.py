"""A client on a real machine: `local` runs one in this process, and `remote` talks to the daemon's.

`storage`, `transfer_list` and `catalogue_keys` are what it keeps in the home.
"""
