"""Every choice that a home's owner has made, and the only code that changes one. Every call blocks.

A person asks for something with one of the `requests`. `library` validates the request and commits it to the
`database` in one transaction. What has been committed is a value, `choices.Choices`, and `client` makes the
node match that value. Nothing here touches the network.
"""
