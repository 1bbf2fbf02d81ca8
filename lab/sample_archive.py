"""The playground's sample archive. Every sound, picture and page is made here, so none needs a licence.

    python -m lab.sample_archive FOLDER

It writes `FOLDER/holdings`, with a subfolder for each collection, and `FOLDER/descriptions.csv`.
"""

import csv
import math
import sys
import textwrap
import time
import wave
from array import array
from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Any

from PIL import Image, ImageDraw, ImageFilter, ImageFont, ImageOps

TITLE = "Harbour Street Archive"
PUBLISHER = "Lanternfish playground"

COLUMNS = "folder", "title", "creator", "date", "rights", "language", "subject", "cover", "description"
DESCRIPTIONS = [
    (
        *("harbour-sounds", "Bells and tunes of the harbour", "Sound Workshop", "1974", "CC0 1.0", ""),
        *("Music; Harbours", ""),
        "The harbour clock, a music box and a lullaby, with notes on each recording.",
    ),
    (
        *("quay-photographs", "The quay, from dawn to night", "Camera Club", "1982", "CC BY 4.0", ""),
        *("Photographs; Harbours", "05 Sunset.jpg"),
        "One day at the harbour mouth, in six views from the end of the pier.",
    ),
    (
        *("coast-charts", "Charts of the coast", "Survey Office", "c. 1890-1905", "Public domain", "English"),
        *("Maps; Navigation", "Sheet 1.jpg"),
        "Three sheets that show the islands and the depths of the approaches.",
    ),
    (
        *("lighthouse-log", "The lighthouse log", "Survey Office", "1921", "Public domain", "English"),
        *("Lighthouses; Navigation; Weather", ""),
        "A week of wind, weather and passing ships, as scanned pages and as a transcript.",
    ),
]

LOG = [
    "Monday. Wind south-west and fresh. Lit the lamp at ten past four. Two colliers passed inward at dusk.",
    "Tuesday. Fog from midnight until nine. Sounded the horn every minute, and heard the ferry answer.",
    "Wednesday. Clear and very cold. Cleaned the lens and the brass. The boat brought oil and letters.",
    "Thursday. A gale from the north-west, with spray over the gallery. All the boats were in by noon.",
    "Friday. The wind eased. Mended a pane of the lantern. Starlings rested on the rail till dawn.",
    "Saturday. Calm. Counted the herring fleet out, forty-one sail, and counted forty-one home again.",
]
NOTES = """Bells and tunes of the harbour

1. The harbour clock strikes the hour.
2. A music box plays "Frère Jacques".
3. "Twinkle, twinkle, little star" is played slowly, as a lullaby.

This is a sample. A script made these recordings from traditional tunes.
"""

# Each note is a letter and an octave. A dash holds the note for another beat.
TUNES = {
    "01 The harbour clock": (
        0.7,
        "E4 C4 D4 G3 - G3 D4 E4 C4 - E4 D4 C4 G3 - G3 D4 E4 C4 - - " + "C3 - - " * 6,
    ),
    "02 Music box": (
        0.24,
        "C5 - D5 - E5 - C5 - " * 2
        + "E5 - F5 - G5 - - - " * 2
        + "G5 A5 G5 F5 E5 - C5 - " * 2
        + "C5 - G4 - C5 - - - " * 2,
    ),
    "03 Lullaby": (0.6, "C4 C4 G4 G4 A4 A4 G4 - F4 F4 E4 E4 D4 D4 C4 - " + "G4 G4 F4 F4 E4 E4 D4 - " * 2),
}
SAMPLE_RATE = 16_000
RING_S = 2

# For each time of day: the colours of the upper sky, the horizon, the sea and the sun, and then the sun's
# position.
HOURS = {
    "Dawn": ("#3d4f86", "#f7c59f", "#2f4470", "#fff1d0", 0.16, 0.56),
    "Morning": ("#5aa2d6", "#e3f1f2", "#2b7a9b", "#fffbe6", 0.26, 0.28),
    "Noon": ("#2f86d0", "#bfe6f5", "#14709a", "#ffffff", 0.44, 0.12),
    "Afternoon": ("#6f9fc0", "#fbe7b5", "#39718a", "#fff6d5", 0.5, 0.33),
    "Sunset": ("#4a2c6f", "#ff9e5e", "#3b2a5a", "#ffe3a3", 0.4, 0.53),
    "Night": ("#070d26", "#2b4473", "#08132e", "#e9eef8", 0.3, 0.24),
}
WIDTH, HEIGHT = 1500, 1000
PAPER, INK = "#f3ead3", "#3a3226"


def write(folder: Path) -> None:
    holdings = folder / "holdings"
    sounds, photographs, charts, log = (holdings / row[0] for row in DESCRIPTIONS)
    for collection in sounds, photographs, charts, log:
        collection.mkdir(parents=True)
    for name, (beat_s, notes) in TUNES.items():
        _record(sounds / f"{name}.wav", beat_s, notes.split())
    (sounds / "Notes.txt").write_text(NOTES, "utf-8")
    _sleeve().save(sounds / "cover.jpg", quality=85)
    for number, hour in enumerate(HOURS, 1):
        _photograph(hour).save(photographs / f"{number:02} {hour}.jpg", quality=85)
    for number in 1, 2, 3:
        _chart(number).save(charts / f"Sheet {number}.jpg", quality=80)
    first, second = _page("The lighthouse log, 1921", LOG[:3]), _page("The log, continued", LOG[3:])
    # The PDF's dates are fixed, because otherwise the collection's share link would change on every run.
    undated: dict[str, Any] = dict.fromkeys(("creationDate", "modDate"), time.gmtime(0))
    first.save(log / "Log.pdf", save_all=True, append_images=[second], resolution=120, **undated)
    (log / "Transcript.txt").write_text("\n\n".join(LOG) + "\n", "utf-8")
    tower = _photograph("Morning").crop((720, 180, 1500, 700))
    ImageOps.colorize(tower.convert("L"), INK, PAPER, "#a0825a").save(log / "cover.jpg", quality=85)
    with open(folder / "descriptions.csv", "w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([COLUMNS, *DESCRIPTIONS])


def _record(path: Path, beat_s: float, notes: Sequence[str]) -> None:
    mix = [0.0] * int((len(notes) * beat_s + RING_S) * SAMPLE_RATE)
    bells = {note: _bell(note) for note in {*notes} - {"-"}}
    for beat, note in enumerate(notes):
        for at, level in enumerate(bells.get(note, ()), int(beat * beat_s * SAMPLE_RATE)):
            mix[at] += level
    gain = 20_000 / max(map(abs, mix))
    with wave.open(str(path), "wb") as sound:
        sound.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        sound.writeframes(array("h", (int(level * gain) for level in mix)))


def _bell(note: str) -> list[float]:
    """Returns the samples of a struck bell, whose overtones fade faster than its fundamental."""
    # The note's distance in semitones above the A of 440 Hz.
    semitones = "C D EF G A B".index(note[0]) + 12 * int(note[1]) - 57
    step = math.tau * 440 * 2 ** (semitones / 12)
    times = (at / SAMPLE_RATE for at in range(RING_S * SAMPLE_RATE))
    return [
        min(1, t * 300, RING_S - t)
        * sum(math.sin(step * n * t) * math.exp(-2 * n * t) / n for n in (1, 2, 3))
        for t in times
    ]


def _gradient(top: str, bottom: str, height: int) -> Image.Image:
    return ImageOps.colorize(Image.linear_gradient("L").resize((WIDTH, height)), top, bottom)


def _photograph(hour: str) -> Image.Image:
    zenith, haze, sea, light, across, down = HOURS[hour]
    random, horizon, x, y = Random(hour), 620, across * WIDTH, down * HEIGHT
    picture = Image.new("RGB", (WIDTH, HEIGHT))
    picture.paste(_gradient(zenith, haze, horizon))
    glow = Image.new("L", picture.size)
    ImageDraw.Draw(glow).circle((x, y), 130, 170)
    picture.paste(light, mask=glow.filter(ImageFilter.GaussianBlur(70)))
    draw = ImageDraw.Draw(picture, "RGBA")
    for _ in range(140 * (hour == "Night")):
        draw.circle((random.uniform(0, WIDTH), random.uniform(0, 480)), random.uniform(0.5, 2), light)
    draw.circle((x, y), 52, light)
    for rise, opacity, phase in (120, "50", 1), (60, "90", 4):  # Draw two ranges of hills.
        ridge = [
            (at, horizon - rise * (0.55 + 0.3 * math.sin(at / 190 + phase) + 0.15 * math.sin(at / 67)))
            for at in range(0, WIDTH + 1, 5)
        ]
        draw.polygon([(0, horizon), *ridge, (WIDTH, horizon)], sea + opacity)
    picture.paste(_gradient(haze, sea, HEIGHT - horizon), (0, horizon))
    draw.rectangle((0, horizon, WIDTH, HEIGHT), sea + "90")
    for _ in range(420):  # Draw ripples on the water, most of them under the sun.
        depth = random.random() ** 1.6
        at, row = random.gauss(x, random.choice((35, 35, 400)) * (1 + 2 * depth)), horizon + 380 * depth
        draw.line((at - 8 - 40 * depth, row, at + 8 + 40 * depth, row), light + "48", 1 + int(3 * depth))
    _lighthouse(draw, lit=hour in ("Dawn", "Sunset", "Night"))
    for left, size in (random.uniform(120, 350), 95), (random.uniform(560, 800), 50):
        _boat(draw, left, horizon + 1.7 * size, size, haze if hour == "Night" else "#fdf6e8")
    return picture.filter(ImageFilter.SMOOTH)


def _lighthouse(draw: ImageDraw.ImageDraw, lit: bool) -> None:
    rock = "#171b2b"
    if lit:
        draw.polygon([(1160, 305), (0, 170), (0, 400)], "#fff3c428")
    for band in range(5):
        top, half = 335 + 62 * band, 30 + 4 * band
        corners = [(1160 - half, top), (1160 + half, top), (1164 + half, top + 62), (1156 - half, top + 62)]
        draw.polygon(corners, "#b5413a" if band % 2 else "#efe6d8")
    draw.rectangle((1138, 285, 1182, 330), "#ffe9a0" if lit else "#bcd3dc", rock, 4)
    draw.rectangle((1118, 327, 1202, 337), rock)
    draw.polygon([(1128, 286), (1160, 250), (1192, 286)], rock)
    shore = [(900, 760), (985, 700), (1040, 690), (1085, 640), (1260, 632), (1340, 660), (WIDTH, 640)]
    draw.polygon([*shore, (WIDTH, 830), (1150, 800)], rock)


def _boat(draw: ImageDraw.ImageDraw, x: float, y: float, size: float, sail: str) -> None:
    shapes = [
        ("#171b2b", [(-0.6, 0), (0.65, 0), (0.45, 0.18), (-0.45, 0.18)]),
        (sail, [(0, -1.35), (0, -0.06), (-0.55, -0.06)]),
        (sail, [(0.06, -1.15), (0.58, -0.06), (0.06, -0.06)]),
    ]
    for colour, corners in shapes:
        draw.polygon([(x + across * size, y + down * size) for across, down in corners], colour)


def _chart(number: int) -> Image.Image:
    random = Random(number)
    heights = Image.new("L", (WIDTH, HEIGHT), 128)
    # Build the terrain from layers of noise, from coarse to fine.
    for columns, weight in (6, 1), (14, 0.3), (40, 0.1):
        size = columns, columns * 2 // 3
        noise = Image.frombytes("L", size, random.randbytes(size[0] * size[1]))
        heights = Image.blend(heights, noise.resize(heights.size, Image.Resampling.BICUBIC), weight)
    zones = heights.filter(ImageFilter.GaussianBlur(3)).point(
        lambda height: max(0, min(6, (height - 90) // 20))
    )
    colours = "#8fb9c2", "#b1d0d0", "#d3e4db", PAPER, "#e6d5a8", "#d6bd87", "#c2a46d"
    chart = Image.new("RGB", zones.size)
    for zone, colour in enumerate(colours):
        chart.paste(colour, mask=zones.point([255 * (level == zone) for level in range(256)]))
    chart.paste(INK, mask=zones.filter(ImageFilter.FIND_EDGES).point(lambda edge: 150 * bool(edge)))
    draw = ImageDraw.Draw(chart, "RGBA")
    for bearing in range(16):  # Draw the lines of the compass rose.
        angle = bearing * math.tau / 16
        for length, colour, width in (2000, INK + "40", 1), (60 if bearing % 4 else 110, "#8c2f27", 5):
            draw.line(
                (1230, 250, 1230 + length * math.sin(angle), 250 + length * math.cos(angle)), colour, width
            )
    draw.rectangle((0, 0, WIDTH, HEIGHT), None, PAPER, 30)
    draw.rectangle((30, 30, WIDTH - 30, HEIGHT - 30), None, INK, 4)
    draw.rectangle((70, 840, 700, 930), PAPER, INK, 3)
    draw.text((385, 885), f"THE APPROACHES, SHEET {number}", INK, ImageFont.load_default(40), "mm")
    return chart


def _sleeve() -> Image.Image:
    """Draws the cover of the sample recordings: a reel of tape and a waveform."""
    sleeve = _gradient("#0f4c55", "#16263f", HEIGHT)
    draw = ImageDraw.Draw(sleeve)
    for at in range(760, WIDTH - 60, 28):
        loudness = 25 + 210 * abs(math.sin(at / 47)) * math.exp((760 - at) / 520)
        draw.rounded_rectangle((at, 500 - loudness, at + 14, 500 + loudness), 7, "#f2b65a")
    draw.circle((400, 500), 300, "#e9e2d0")
    for start in range(0, 360, 60):
        draw.pieslice((140, 240, 660, 760), start, start + 42, "#5b3a29")
    for radius, colour in (100, "#e9e2d0"), (24, "#16263f"):
        draw.circle((400, 500), radius, colour)
    return sleeve


def _page(heading: str, paragraphs: Sequence[str]) -> Image.Image:
    page = Image.new("RGB", (992, 1403), PAPER)
    draw = ImageDraw.Draw(page)
    draw.text((110, 130), heading, INK, ImageFont.load_default(52))
    draw.line((110, 215, 882, 215), "#8c2f27", 3)
    text = "\n\n".join(textwrap.fill(paragraph, 48) for paragraph in paragraphs)
    draw.multiline_text((110, 270), text, INK, ImageFont.load_default(33), spacing=26)
    return page


if __name__ == "__main__":
    write(Path(sys.argv[1]))
