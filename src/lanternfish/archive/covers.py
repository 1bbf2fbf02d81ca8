"""Makes and checks cover images: small JPEGs embedded in the catalogue, so browsing needs no downloads."""

import contextlib
import io
import warnings
from collections.abc import Iterator, Sequence
from itertools import product
from math import ceil
from typing import TYPE_CHECKING

from lanternfish.wire import Malformed, Reader

if TYPE_CHECKING:
    from PIL import Image

MAX_COVER_BYTES = 32 << 10  # Clients ignore a cover image that is larger than this many bytes.
MAX_COVER_SIDE_PIXELS = 480  # Clients ignore a cover image that is wider or taller than this many pixels.
# The total bytes of cover images in one catalogue. The publisher divides them equally among the collections.
MAX_TOTAL_COVER_BYTES = 2 << 20
MAX_COVER_SOURCE_IMAGE_BYTES = 256 << 20  # The largest picture file, in bytes, from which a cover is made.
MAX_DECODED_PICTURE_BYTES = 768 << 20  # A picture that takes more memory to decode is refused as a cover.

_TILE_PIXELS = 1024  # A picture is converted in squares of about this side, so that it is never copied whole.
_ORIENTATION_TAG = 0x0112
PICTURE_FORMATS = ("JPEG", "PNG", "WEBP", "GIF", "TIFF", "BMP")
# Image sizes in pixels, tried in order until the encoded cover is small enough.
_SIDES = (MAX_COVER_SIDE_PIXELS, 400, 320, 240, 160, 96)
_QUALITY = 70
_FRAMES = (0xC0, 0xC1, 0xC2)  # The JPEG start-of-frame markers, whose segment holds the image's dimensions.


def make_cover_thumbnail(picture: bytes, room: int) -> bytes | None:
    """Scales a picture down to a JPEG of at most `room` bytes, or returns None if that is impossible.

    Raises ValueError if the input is not a readable picture, or is too large. Only the pixels are copied, so
    the cover has no metadata about where or by whom the photograph was taken.
    """
    return encode_within(
        read_pixels(picture, 2 * MAX_COVER_SIDE_PIXELS, PICTURE_FORMATS),
        [(side, _QUALITY) for side in _SIDES],
        room,
    )


def read_pixels(picture: bytes, side: int, formats: Sequence[str]) -> "Image.Image":
    """Returns a picture's pixels and nothing else, upright, and reduced to no less than `side`."""
    from PIL import Image  # Pillow is imported here because only publishers need it.

    if not picture:
        raise ValueError(
            f"the file is empty, damaged or larger than {MAX_COVER_SOURCE_IMAGE_BYTES >> 20} MiB"
        )
    try:
        with _own_pixel_limit(), Image.open(io.BytesIO(picture), formats=[*formats]) as original:
            upright = _reduced(original, side)
    except (Image.DecompressionBombError, MemoryError):
        raise ValueError("the picture has too many pixels, and needs a smaller copy") from None
    except Exception as error:  # Each image decoder raises its own kinds of exception.
        raise ValueError(
            "the file is not a JPEG, PNG, WebP, GIF, TIFF or BMP picture that can be read"
        ) from error
    pixels = Image.new("RGB", upright.size, "white")
    pixels.paste(upright, mask=upright)
    return pixels


def encode_within(pixels: "Image.Image", steps: Sequence[tuple[int, int]], room: int) -> bytes | None:
    """Returns a JPEG of the first side and quality that fits in `room` bytes. It shrinks `pixels`."""
    for side, quality in steps:
        pixels.thumbnail((side, side))
        pixels.save(cover := io.BytesIO(), "JPEG", quality=quality, optimize=True)
        if cover.tell() <= room:
            return cover.getvalue()
    return None


@contextlib.contextmanager
def _own_pixel_limit() -> Iterator[None]:
    """Replaces Pillow's limit, which a scanned map exceeds, and restores it for a program that embeds us."""
    from PIL import Image

    with warnings.catch_warnings(action="ignore", category=Image.DecompressionBombWarning):
        # Pillow only warns at its limit, and refuses at twice that.
        usual, Image.MAX_IMAGE_PIXELS = Image.MAX_IMAGE_PIXELS, MAX_DECODED_PICTURE_BYTES // 2
        try:
            yield
        finally:
            Image.MAX_IMAGE_PIXELS = usual


def _reduced(original: "Image.Image", side: int) -> "Image.Image":
    """Returns an upright RGBA copy with at most about twice that side."""
    from PIL import Image, ImageOps

    # A progressive JPEG's coefficients are all held at once. Otherwise a JPEG is scaled as it is decoded.
    needed = (
        original.width * original.height * 2 * len(original.getbands()) * ("progressive" in original.info)
    )
    original.draft(None, (side, side))
    pixel_bytes = {"1": 1, "L": 1, "P": 1, "I;16": 2, "I;16B": 2}.get(original.mode, 4)
    copies = 4 if original.format == "WEBP" else 1
    if needed + original.width * original.height * pixel_bytes * copies > MAX_DECODED_PICTURE_BYTES:
        raise MemoryError
    original.load()
    (width, height), factor = original.size, max(1, max(original.size) // side)
    small = Image.new("RGBA", (ceil(width / factor), ceil(height / factor)))
    step = factor * ceil(_TILE_PIXELS / factor)
    for left, top in product(range(0, width, step), range(0, height, step)):
        tile = original.crop((left, top, min(left + step, width), min(top + step, height)))
        # Pillow's default conversion clips 16-bit greyscale, which would turn the scan white.
        if tile.mode.startswith("I;16"):
            tile = tile.convert("I").point(lambda level: level / 256).convert("L")
        small.paste(tile.convert("RGBA").reduce(factor), (left // factor, top // factor))
    small.getexif()[_ORIENTATION_TAG] = original.getexif().get(_ORIENTATION_TAG, 1)
    return ImageOps.exif_transpose(small)


def is_cover_safe_to_decode(
    cover: bytes, size: int = MAX_COVER_BYTES, side: int = MAX_COVER_SIDE_PIXELS
) -> bool:
    """Whether an untrusted cover is a JPEG small enough for a browser to decode in little memory."""
    reader = Reader(cover)
    try:
        if len(cover) > size or reader.uint(2) != 0xFFD8:
            return False
        while reader.uint(1) == 0xFF:
            marker, length = reader.uint(1), reader.uint(2)
            if marker in _FRAMES:
                reader.take(1)
                return 0 < reader.uint(2) <= side and 0 < reader.uint(2) <= side
            if length < 2 or not (marker in (0xC4, 0xDB, 0xDD, 0xFE) or 0xE0 <= marker <= 0xEF):
                break  # Only tables, comments and application data may precede the JPEG's frame header.
            reader.take(length - 2)
    except Malformed:
        pass
    return False
