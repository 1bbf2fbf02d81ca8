"""A long PDF and a scanned sheet, for the tests and benchmarks of the page."""

import io
from itertools import accumulate
from random import Random

from PIL import Image, ImageDraw


def book(pages: int, scan_bytes: int) -> bytes:
    """Each page has a line of text and a scan of noise. The page tree is flat, as most scanners write it."""
    dice, side = Random(pages), int(scan_bytes**0.5)
    kids = " ".join(f"{4 + 3 * page} 0 R" for page in range(pages))
    objects = [
        b"<</Type/Catalog/Pages 2 0 R>>",
        f"<</Type/Pages/Kids[{kids}]/Count {pages}>>".encode(),
        b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
    ]
    for page in range(pages):
        content = f"BT /F 18 Tf 30 360 Td (Page {page + 1} of the book) Tj ET 240 0 0 300 30 30 cm /I Do"
        scan = f"/Subtype/Image/Width {side}/Height {side}/ColorSpace/DeviceGray/BitsPerComponent 8"
        objects += [
            f"<</Type/Page/Parent 2 0 R/MediaBox[0 0 300 400]/Contents {5 + 3 * page} 0 R"
            f"/Resources<</Font<</F 3 0 R>>/XObject<</I {6 + 3 * page} 0 R>>>>>>".encode(),
            stream("", content.encode()),
            stream(scan, dice.randbytes(side * side)),
        ]
    return document(objects)


def document(objects: list[bytes]) -> bytes:
    """The objects are numbered from 1, and the first is the catalog."""
    parts = [b"%PDF-1.4\n", *(b"%d 0 obj\n%s\nendobj\n" % each for each in enumerate(objects, 1))]
    *offsets, end = accumulate(map(len, parts))
    table = f"xref\n0 {len(parts)}\n0000000000 65535 f \n" + "".join(f"{at:010} 00000 n \n" for at in offsets)
    trailer = f"trailer<</Size {len(parts)}/Root 1 0 R>>\nstartxref\n{end}\n%%EOF\n"
    return b"".join(parts) + (table + trailer).encode()


def stream(entries: str, content: bytes) -> bytes:
    return b"<<%s/Length %d>>stream\n%s\nendstream" % (entries.encode(), len(content), content)


def scan(seed: int, size: tuple[int, int] = (700, 500), kind: str = "TIFF", **options: object) -> bytes:
    """A grainy sheet with lines and names, which compresses about as badly as a real map."""
    random = Random(seed)
    grain = Image.frombytes("L", size, random.randbytes(size[0] * size[1])).point(
        lambda level: 205 + level // 8
    )
    draw = ImageDraw.Draw(sheet := grain.convert("RGB"))
    for _ in range(size[0] * size[1] // 8000):
        x, y = random.randrange(size[0]), random.randrange(size[1])
        draw.line((x, y, x + random.randint(-200, 200), y + random.randint(-200, 200)), "brown", 2)
        draw.text((x, y), "Harbour Street", "black", font_size=24)
    sheet.save(file := io.BytesIO(), kind, **options)
    return file.getvalue()
