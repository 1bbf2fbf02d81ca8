"""Makes and checks cover images: small JPEGs embedded in the catalogue, so browsing needs no downloads."""

import io

from lanternfish.wire import Malformed, Reader

MAX_COVER_BYTES = 32 << 10  # Clients ignore a cover image that is larger than this many bytes.
MAX_COVER_SIDE_PIXELS = 480  # Clients ignore a cover image that is wider or taller than this many pixels.
# The total bytes of cover images in one catalogue. The publisher divides them equally among the collections.
MAX_TOTAL_COVER_BYTES = 2 << 20
MAX_COVER_SOURCE_IMAGE_BYTES = 256 << 20  # The largest picture file, in bytes, from which a cover is made.

_FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "TIFF", "BMP")
# Image sizes in pixels, tried in order until the encoded cover is small enough.
_SIDES = (MAX_COVER_SIDE_PIXELS, 400, 320, 240, 160, 96)
_QUALITY = 70
_FRAMES = (0xC0, 0xC1, 0xC2)  # The JPEG start-of-frame markers, whose segment holds the image's dimensions.


def make_cover_thumbnail(picture: bytes, room: int) -> bytes | None:
    """Scales a picture down to a JPEG of at most `room` bytes, or returns None if that is impossible.

    Raises ValueError if the input is not a readable picture. Only the pixels are copied, so the cover has no
    metadata about where or by whom the photograph was taken.
    """
    from PIL import Image, ImageOps  # Pillow is imported here because only publishers need it.

    try:
        with Image.open(io.BytesIO(picture), formats=_FORMATS) as original:
            small: Image.Image = original
            # Pillow's default conversion clips 16-bit greyscale, which would turn the scan white.
            if original.mode.startswith("I;16"):
                small = original.convert("I").point(lambda level: level / 256).convert("L")
            small.thumbnail((MAX_COVER_SIDE_PIXELS, MAX_COVER_SIDE_PIXELS))
            upright = ImageOps.exif_transpose(small).convert("RGBA")
    except Exception as error:  # Each image decoder raises its own kinds of exception.
        raise ValueError(
            "the file is not a JPEG, PNG, WebP, GIF, TIFF or BMP picture that can be read"
        ) from error
    pixels = Image.new("RGB", upright.size, "white")
    pixels.paste(upright, mask=upright)
    for side in _SIDES:
        pixels.thumbnail((side, side))
        pixels.save(cover := io.BytesIO(), "JPEG", quality=_QUALITY, optimize=True)
        if cover.tell() <= room:
            return cover.getvalue()
    return None


def is_cover_safe_to_decode(cover: bytes) -> bool:
    """Whether an untrusted cover is a JPEG small enough for a browser to decode in little memory."""
    reader = Reader(cover)
    try:
        if len(cover) > MAX_COVER_BYTES or reader.uint(2) != 0xFFD8:
            return False
        while reader.uint(1) == 0xFF:
            marker, length = reader.uint(1), reader.uint(2)
            if marker in _FRAMES:
                reader.take(1)
                return (
                    0 < reader.uint(2) <= MAX_COVER_SIDE_PIXELS
                    and 0 < reader.uint(2) <= MAX_COVER_SIDE_PIXELS
                )
            if length < 2 or not (marker in (0xC4, 0xDB, 0xDD, 0xFE) or 0xE0 <= marker <= 0xEF):
                break  # Only tables, comments and application data may precede the JPEG's frame header.
            reader.take(length - 2)
    except Malformed:
        pass
    return False
