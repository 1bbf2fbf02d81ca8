"""Measures a node's access line from its neighbours' reports of delay and loss, and finds a rate for it.

Nothing here knows of links or queues. It takes samples, and gives back readings and rates.
"""
