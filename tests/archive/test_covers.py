"""Tests covers that are made from large scans."""

import io
import struct
import subprocess
import sys

import pytest
from PIL import Image

from lanternfish.archive.covers import MAX_COVER_BYTES, make_cover_thumbnail


def saved(picture, kind, **options):
    picture.save(file := io.BytesIO(), kind, **options)
    return file.getvalue()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("times_the_limit", [1.5, 3])
def test_a_scan_above_pillows_limit_becomes_a_cover_without_a_warning(monkeypatch, times_the_limit):
    scan = Image.new("1", (3000, 2000), 1)
    scan.paste(0, (1500, 0, 3000, 2000))
    picture = saved(scan, "TIFF", compression="group4")
    monkeypatch.setattr(Image, "MAX_IMAGE_PIXELS", limit := int(3000 * 2000 / times_the_limit))
    cover = Image.open(io.BytesIO(make_cover_thumbnail(picture, MAX_COVER_BYTES))).convert("L")
    assert cover.size == (480, 320) and cover.getpixel((100, 300)) > 250 and cover.getpixel((400, 300)) < 5
    assert limit == Image.MAX_IMAGE_PIXELS


@pytest.mark.parametrize("side", [15_000, 60_000])
def test_a_picture_that_would_take_too_much_memory_is_called_too_large(side):
    picture = bytearray(saved(Image.new("RGB", (1, 1)), "BMP"))
    struct.pack_into("<ii", picture, 18, side, side)
    with pytest.raises(ValueError, match="too many pixels"):
        make_cover_thumbnail(bytes(picture), MAX_COVER_BYTES)


def test_a_file_that_was_too_large_to_read_is_not_called_no_picture():
    with pytest.raises(ValueError, match="larger than 256 MiB"):
        make_cover_thumbnail(b"", MAX_COVER_BYTES)


def test_a_scan_is_never_copied_whole():
    program = (
        "import re, sys\n"
        "from lanternfish.archive.covers import make_cover_thumbnail\n"
        "assert make_cover_thumbnail(sys.stdin.buffer.read(), 30_000)\n"
        "print(re.search(r'VmHWM:\\s*(\\d+)', open('/proc/self/status').read())[1])"
    )
    scan = saved(Image.new("I;16", (6000, 6000)), "TIFF", compression="packbits")  # 72 MB once decoded
    peak_kib = subprocess.run([sys.executable, "-c", program], input=scan, capture_output=True, check=True)
    assert int(peak_kib.stdout) < 180_000
