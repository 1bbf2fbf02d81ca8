"""The only code that stores and changes the user's choices, such as transfers, exclusions and settings.

The user asks for something with one of the `requests`. `library` validates the request and commits it to the
`database` in one transaction. The committed state is an immutable value, `choices.Choices`, and `client`
starts and stops tasks to match it. Nothing here uses the network, and every function blocks.
"""
