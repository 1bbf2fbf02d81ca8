"""The roles of a node: authority, relay and user.

Each is a separate module, so a relay loads only its own.
"""
