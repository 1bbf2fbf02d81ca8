"""A user's transfers: starting and stopping them, their queue, and their limits."""
