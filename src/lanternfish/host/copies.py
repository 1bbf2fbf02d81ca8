"""Keeps a method that every cell passes through as fast in a base class as it would be in a class alone.

CPython tunes each attribute access in a function to the last class that it met. When two subclasses take
turns in one inherited method, as a relay's two kinds of link do, every access misses.
"""

from types import FunctionType


def give_own_copies(subclass: type, *methods: str) -> None:
    for name in methods:
        shared = getattr(subclass, name)
        code = shared.__code__.replace()
        copy = FunctionType(code, shared.__globals__, name, shared.__defaults__, shared.__closure__)
        setattr(subclass, name, copy)
