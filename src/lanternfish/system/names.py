"""Escapes file names that Windows does not allow, in a reversible way.

Each forbidden character is replaced by the code point 0xF000 higher, in Unicode's private use area. WSL and
Cygwin use the same substitutes, so they display the original name. A substitute character that really occurs
in a name is quoted by a mark character, and real marks before either kind of character are doubled. The
mapping is one-to-one, so no table needs to be stored: any copy of a folder can be verified, or shared again
under its original link.

The manifest has already refused device names, control characters, and names that differ only in case.
"""

import re

_PRIVATE_USE_OFFSET = 0xF000
_QUOTE_MARK = chr(_PRIVATE_USE_OFFSET)


def _with_substitutes(characters: str) -> str:
    return re.escape(characters + "".join(chr(_PRIVATE_USE_OFFSET + ord(one)) for one in characters))


_FORBIDDEN_ANYWHERE, _FORBIDDEN_AT_END = _with_substitutes('<>:"|?*'), _with_substitutes(". ")
_NEEDS_ESCAPING = re.compile(rf"({_QUOTE_MARK}*)([{_FORBIDDEN_ANYWHERE}]|[{_FORBIDDEN_AT_END}]\Z)")


def escape_windows_file_name(name: str) -> str:
    return _NEEDS_ESCAPING.sub(_escaped, name)


def unescape_windows_file_name(name: str) -> str:
    return _NEEDS_ESCAPING.sub(_unescaped, name)


def _escaped(found: re.Match[str]) -> str:
    marks, character = found.groups()
    return 2 * marks + (
        chr(ord(character) + _PRIVATE_USE_OFFSET) if character.isascii() else _QUOTE_MARK + character
    )


def _unescaped(found: re.Match[str]) -> str:
    marks, quoted = divmod(len(found[1]), 2)
    return marks * _QUOTE_MARK + (found[2] if quoted else chr(ord(found[2]) % _PRIVATE_USE_OFFSET))
