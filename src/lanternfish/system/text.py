"""Decodes the text files that people write. No encoding is ever guessed."""

import codecs


def decode_text(content: bytes, name: str, errors: str = "strict") -> str:
    """Decodes UTF-8, or the UTF-16 that a byte-order mark announces. Raises ValueError, naming the file.

    `errors` may be "replace" where only ASCII is taken from the text, such as a link or a key.
    """
    is_utf_16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        text = content.decode("utf-16" if is_utf_16 else "utf-8-sig", errors)
    except UnicodeError:
        text = None
    if text is None or "\0" in text:
        raise ValueError(f"{name} is not text in UTF-8; save it as UTF-8")
    return text
