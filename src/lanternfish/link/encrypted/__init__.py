"""Opens, accepts, rekeys and closes the encrypted links between neighbours.

A link sends a cell when `scheduling` gives it a turn, and carries the reports that `lines` measures by.
"""
