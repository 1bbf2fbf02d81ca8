"""Many kinds of TIFF. Pillow writes those that it can, and the rest are laid out here."""

import io
import struct
import zlib
from itertools import product

import numpy
from PIL import Image, ImageDraw, ImageFont

SIZE = 203, 150  # Rows end inside a byte, and tiles overhang.
TILE_SIDE = 64
STRIP_ROWS = 32


def original(mode):
    image = Image.merge(
        "RGB", [Image.linear_gradient("L").rotate(turn).resize(SIZE) for turn in (0, 90, 180)]
    )
    pen = ImageDraw.Draw(image)
    pen.rectangle((0, 0, 70, 50), "black")
    pen.ellipse((120, 10, 200, 70), "white")
    pen.text((5, 90), "Harbour", "black", ImageFont.load_default(40))
    image = image.convert(mode)
    if mode in ("LA", "RGBA"):
        image.putalpha(Image.radial_gradient("L").resize(SIZE))
    return image


def saved(mode, kind="TIFF", **options):
    with io.BytesIO() as file:
        original(mode).save(file, kind, **options)
        return file.getvalue()


def container(blocks, tags, order="<"):
    body, entries = b"".join(blocks), b""
    places = (324, 325) if 322 in tags else (273, 279)
    offsets = [8 + sum(map(len, blocks[:number])) for number in range(len(blocks))]
    tags = {256: [SIZE[0]], 257: [SIZE[1]], places[0]: offsets, places[1]: [*map(len, blocks)]} | tags
    body += bytes(len(body) % 2)
    for tag, values in sorted(tags.items()):
        kind, letter = (4, "I") if tag in (*places, 513, 514) else (3, "H")
        packed = struct.pack(f"{order}{len(values)}{letter}", *values)
        if len(packed) > 4:
            body, packed = body + packed, struct.pack(f"{order}I", 8 + len(body))
        entries += struct.pack(f"{order}HHI4s", tag, kind, len(values), packed)
    header = (b"II" if order == "<" else b"MM") + struct.pack(f"{order}HI", 42, 8 + len(body))
    return header + body + struct.pack(f"{order}H", len(tags)) + entries + bytes(4)


def laid_out(mode, model, bits=8, *, order="<", planar=False, tiled=False, deflated=False, tags=()):
    samples = numpy.atleast_3d(original(mode)).astype("u2")
    samples = samples * 256 + samples[::-1] // 4 if bits == 16 else samples >> 8 - bits
    count = samples.shape[2]

    def encoded(block):
        if tiled:
            block = numpy.pad(block, [*((0, TILE_SIDE - side) for side in block.shape[:2]), (0, 0)])
        if deflated:
            block = numpy.diff(block, axis=1, prepend=0)
        rows = block.reshape(len(block), -1).astype(f"{order}u2" if bits == 16 else "u1")
        if bits < 8:
            each = numpy.unpackbits(rows[..., None], axis=2)[..., -bits:]
            rows = numpy.packbits(each.reshape(len(rows), -1), axis=1)
        return zlib.compress(rows.tobytes()) if deflated else rows.tobytes()

    across, down = (TILE_SIDE, TILE_SIDE) if tiled else (SIZE[0], STRIP_ROWS)
    planes = numpy.dsplit(samples, count) if planar else [samples]
    corners = [*product(range(0, SIZE[1], down), range(0, SIZE[0], across))]
    blocks = [encoded(plane[y : y + down, x : x + across]) for plane in planes for y, x in corners]
    layout = {258: [bits] * count, 259: [1], 262: [model], 277: [count], 284: [1 + planar]}
    layout |= {322: [across], 323: [down]} if tiled else {278: [down]}
    layout |= {259: [8], 317: [2]} if deflated else {}
    layout |= {320: [number * 7919 % 256 * 257 for number in range(3 << bits)]} if model == 3 else {}
    return container(blocks, layout | dict(tags), order)


def around_jpeg(mode, compression):
    """A whole JPEG file as the only strip. Its colours are subsampled."""
    jpeg, count = saved(mode, "JPEG"), len(mode)
    tags = {258: [8] * count, 259: [compression], 262: [6 if count == 3 else 1], 277: [count]}
    return container([jpeg], tags | ({513: [8], 514: [len(jpeg)]} if compression == 6 else {}))


def jpeg_tiles():
    tiles = []
    for y, x in product(range(0, SIZE[1], TILE_SIDE), range(0, SIZE[0], TILE_SIDE)):
        original("RGB").crop((x, y, x + TILE_SIDE, y + TILE_SIDE)).save(file := io.BytesIO(), "JPEG")
        tiles.append(file.getvalue())
    return container(tiles, {258: [8] * 3, 259: [7], 262: [6], 277: [3], 322: [TILE_SIDE], 323: [TILE_SIDE]})


def shown_kinds():
    """Yields the name and the bytes of each kind that the page shows."""
    lossless = "raw", "packbits", "tiff_lzw", "tiff_adobe_deflate"
    for mode, how in product(("1", "L", "LA", "P", "RGB", "RGBA", "RGBX", "CMYK"), lossless):
        yield f"{mode} {how}", saved(mode, compression=how, strip_size=2000)
    for mode in "L", "RGB", "RGBA":
        yield f"{mode} with a predictor", saved(mode, compression="tiff_lzw", tiffinfo={317: 2})
    for how, model, fill in product(("tiff_ccitt", "group3", "group4", "tiff_lzw"), (0, 1), (1, 2)):
        tags = {262: model, 266: fill}
        yield f"{how} {tags}", saved("1", compression=how, strip_size=2000, tiffinfo=tags)
    for options in 1, 4, 5:
        yield f"group3 with options {options}", saved("1", compression="group3", tiffinfo={292: options})
    for mode in "L", "RGB", "YCbCr", "CMYK":
        yield f"{mode} jpeg", saved(mode, compression="jpeg", strip_size=9000)
    for compression in 6, 7:
        yield f"grey jpeg {compression}", around_jpeg("L", compression)
        yield f"subsampled jpeg {compression}", around_jpeg("RGB", compression)
    yield "subsampled jpeg tiles", jpeg_tiles()
    for orientation in range(2, 9):
        yield f"orientation {orientation}", saved("RGB", compression="tiff_lzw", tiffinfo={274: orientation})
    for model, bits, tiled in product((0, 1, 3), (1, 2, 4, 8), (False, True)):
        yield f"model {model} in {bits} bits, {tiled=}", laid_out("L", model, bits, tiled=tiled)
    models = ("L", 1), ("RGB", 2), ("CMYK", 5)
    for (mode, model), bits, order, tiled in product(models, (8, 16), "<>", (False, True)):
        options = {"order": order, "tiled": tiled, "deflated": True}
        yield f"{mode} in {bits} bits, {options}", laid_out(mode, model, bits, **options)
    for bits, tiled in product((8, 16), (False, True)):
        yield f"planes of {bits}, {tiled=}", laid_out("RGB", 2, bits, planar=True, tiled=tiled, deflated=True)
    yield "premultiplied", laid_out("RGBA", 2, tags={338: [1]})
    yield "the older number of deflate", laid_out("RGB", 2, deflated=True, tags={259: [32946]})


def refused_kinds():
    for mode in "LAB", "F", "I", "YCbCr":
        yield mode, saved(mode)
    yield "BigTIFF", saved("L", big_tiff=True)
    yield "signed", laid_out("L", 1, 16, tags={339: [2]})
    yield "other inks", laid_out("CMYK", 5, tags={332: [2]})
    for compression in 32809, 34712, 34925, 50000, 50001:
        yield f"compression {compression}", laid_out("L", 1, tags={259: [compression]})


def damaged_kinds():
    yield "cut short", saved("RGB")[:-1000]
    yield "a strip is missing", laid_out("L", 1, tags={257: [SIZE[1] + STRIP_ROWS]})
    yield "a strip is short", laid_out("L", 1, deflated=True, tags={257: [SIZE[1] + 1]})
