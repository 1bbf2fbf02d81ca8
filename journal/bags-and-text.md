# Bags and people's text

## Why the `bagit` library now serves only the tests

It accepted a version 1.0 bag with one incomplete manifest, and a malformed `bagit.txt`. It dropped a final space from a
name and misread `%250A`. Making a bag called `chmod`, which some drives refuse, and changed the process's working
directory. It also could not judge a bag without the files that a share leaves out.

Its misjudgements are in its parser, whose input we already had to read once to bound it. With our own parser,
what was left for the library was to call `hashlib`. So `archive/bag_format.py` reads, validates and writes bags, and the
tests use `bagit` as a second opinion.

The Library of Congress's conformance suite (`LibraryOfCongress/bagit-conformance-suite`) was run through both. Ours accepts
every bag under `valid`, and refuses every one under `invalid`, `linux-only` and `windows-only`, of which `bagit` accepts
four. Of the six under `warning`, ours refuses two, since a listed file was absent, and so does `bagit`.

## Which bags are judged, and how

- **As the reader gets them.** An unlisted `.DS_Store` that is left out is no fault. Refusing it would have cost a shelf of
  whole bags its link.
- **Not inside another bag's payload,** which the RFC calls opaque. The outer checksums vouch for those bytes, and
  correcting the inner bag would break the outer one.
- **Below the top, only with a `data` folder or a manifest.** Otherwise a note called `bagit.txt` would block its collection.
- **Once for the same bytes.** The mark in the cache is for one bag, so adding a bag to a shelf reads no other again.
- **Even with `verify --accept`.** An accepted baseline would make every later check call the invalid bag intact.

## Text

A file is UTF-8, or the UTF-16 that its byte-order mark announces. Guessing a code page turned `Łódź` into `£ódŸ` and
published it, so anything else is refused by name. Where only ASCII is taken, such as a link or a key, bad bytes around it
do no harm. The page's viewer publishes nothing, so it shows such a file in an encoding that the reader can see and change.

A link is found by dropping everything but letters, digits and colons, and taking as many letters after the scheme as the
link must have. Its checksum makes that safe. Links in signed documents are still parsed strictly, since they serve as keys.

A spreadsheet's unknown column is still refused, because ignoring it would silently lose a misspelled field.

## Covers

Pillow refuses 179 million pixels, and an A1 map at 600 dpi has 279 million. The limit is now 768 MiB of decoded pixels,
which admits every picture in colour that Pillow's did, except a large WebP or progressive JPEG, whose decoders hold more.
The picture is converted in tiles, so we make no second copy. Pillow makes one of a TIFF that is rotated or is a single strip.
