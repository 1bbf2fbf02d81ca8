"""Decides which cell a node sends next and when, and at what rates its neighbours may send to it.

It uses the rates that `lines` finds, and knows a link only as something that transmits cells.
"""
