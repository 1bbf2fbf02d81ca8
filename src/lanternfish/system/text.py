"""Decodes the text files that people write. No encoding is ever guessed."""

import codecs


def decode_text(content: bytes, name: str) -> str:
    """Decodes UTF-8, or the UTF-16 that a byte-order mark announces. Raises ValueError, naming the file."""
    try:
        if "\0" not in (text := content.decode(_encoding(content))):
            return text
    except UnicodeError:
        pass
    raise ValueError(f"{name} is not text in UTF-8; save it as UTF-8")


def decode_leniently(content: bytes) -> str:
    """Like `decode_text`, but replaces bad bytes. This is for taking only ASCII, such as a link or a key."""
    return content.decode(_encoding(content), "replace")


def _encoding(content: bytes) -> str:
    return "utf-16" if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"
