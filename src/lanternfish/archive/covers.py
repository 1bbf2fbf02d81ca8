"""A collection's cover: a small JPEG that travels inside the catalogue, so that browsing fetches nothing."""

import io

from lanternfish.wire import Malformed, Reader

MAX_COVER = 32 << 10  # bytes; a reader ignores a larger cover
MAX_SIDE = 480  # pixels, likewise
MAX_COVERS = 2 << 20  # bytes in one catalogue, which its publisher shares equally among the collections
MAX_PICTURE = 256 << 20  # bytes of a file from which a cover is made

_FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "TIFF", "BMP")
_SIDES = (MAX_SIDE, 400, 320, 240, 160, 96)  # tried in turn, until the cover fits
_QUALITY = 70
_FRAMES = (0xC0, 0xC1, 0xC2)  # the markers of the JPEG segment that states the size


def make_cover(picture: bytes, room: int) -> bytes | None:
    """Shrinks a picture to `room` bytes, or returns None if it cannot be. Raises ValueError for other files.

    Only the pixels are copied, so the cover does not say where or by whom the photograph was taken.
    """
    from PIL import Image, ImageOps  # not above, since a reader never needs it

    try:
        with Image.open(io.BytesIO(picture), formats=_FORMATS) as original:
            small: Image.Image = original
            if original.mode.startswith("I;16"):  # a plain conversion would turn such a scan white
                small = original.convert("I").point(lambda level: level / 256).convert("L")
            small.thumbnail((MAX_SIDE, MAX_SIDE))
            upright = ImageOps.exif_transpose(small).convert("RGBA")
    except Exception as error:  # each format's decoder has its own ways of failing
        raise ValueError("it is not a JPEG, PNG, WebP, GIF, TIFF or BMP picture that can be read") from error
    pixels = Image.new("RGB", upright.size, "white")
    pixels.paste(upright, mask=upright)
    for side in _SIDES:
        pixels.thumbnail((side, side))
        pixels.save(cover := io.BytesIO(), "JPEG", quality=_QUALITY, optimize=True)
        if cover.tell() <= room:
            return cover.getvalue()
    return None


def is_harmless(cover: bytes) -> bool:
    """Whether a stranger's cover is a JPEG that a browser can show in little memory."""
    reader = Reader(cover)
    try:
        if len(cover) > MAX_COVER or reader.uint(2) != 0xFFD8:
            return False
        while reader.uint(1) == 0xFF:
            marker, length = reader.uint(1), reader.uint(2)
            if marker in _FRAMES:
                reader.take(1)
                return 0 < reader.uint(2) <= MAX_SIDE and 0 < reader.uint(2) <= MAX_SIDE
            if length < 2 or not (marker in (0xC4, 0xDB, 0xDD, 0xFE) or 0xE0 <= marker <= 0xEF):
                break  # only tables, comments and application data may come before the size
            reader.take(length - 2)
    except Malformed:
        pass
    return False
