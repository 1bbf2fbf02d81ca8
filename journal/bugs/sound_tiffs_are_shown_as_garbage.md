# Sound TIFF scans are shown as garbage

**Found by.** The independent review of a58953ad.

**How it showed.** 26 of 86 valid files were scrambled, blank or turned, without a notice.

**Cause.** The page shows whatever its decoder returns, and reads no orientation.

**Fix.** `static/sandboxed/tiff.js` assembles strips, tiles and planes itself, and leaves only tags and decompression to libraries. It
lists the kinds that it shows. Any other gets a notice, as does a file that lacks some of its pixels. The orientation is applied, and a
fax's oblong pixels are stretched.

**Test.** `tests/cli/test_tiffs.py` compares 124 kinds with Pillow, pixel by pixel, and expects a notice for 15 others.

**Cost.** Floating-point, LogLuv, ThunderScan and cameras' raw files, and old-style JPEG in several strips, are now refused, although
UTIF showed some of them. Colour profiles are still ignored.

**Failed attempts.** None.
