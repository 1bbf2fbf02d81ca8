// Turns one page of a TIFF into pixels. It runs in a worker of picture.html.
//
// Libraries read the tags and decompress each strip or tile. UTIF's own way of assembling them returns garbage for many valid files,
// so that is done here. Every kind that is accepted is compared with another decoder in tests/cli/test_tiffs.py. Any other kind is
// refused as `Unsupported`, and a file that lacks some of its pixels fails.

export class Unsupported extends Error {}

const [NONE, HUFFMAN, GROUP_3, GROUP_4, LZW, OLD_JPEG, JPEG, DEFLATE, PACKBITS, OLD_DEFLATE] = [1, 2, 3, 4, 5, 6, 7, 8, 32773, 32946];
const [WHITE_IS_ZERO, BLACK_IS_ZERO, RGB, PALETTE, CMYK, YCBCR] = [0, 1, 2, 3, 5, 6];
const [PREMULTIPLIED_ALPHA, ALPHA] = [1, 2];
// For each colour model, the samples that make a colour, and the bits that a sample may have.
const MODELS = {
  [WHITE_IS_ZERO]: [1, [1, 2, 4, 8, 16]],
  [BLACK_IS_ZERO]: [1, [1, 2, 4, 8, 16]],
  [RGB]: [3, [8, 16]],
  [PALETTE]: [1, [1, 2, 4, 8]],
  [CMYK]: [4, [8, 16]],
  [YCBCR]: [3, [8]],
};
const BITS_REVERSED = Uint8Array.from({ length: 256 }, (_, byte) => parseInt([...byte.toString(2).padStart(8, "0")].reverse().join(""), 2));

function support(isKnown) {
  if (!isKnown) throw new Unsupported();
}

function requireSound(isSound) {
  if (!isSound) throw new RangeError();
}

function joined(head, tail) {
  const both = new Uint8Array(head.length + tail.length);
  both.set(head);
  both.set(tail, head.length);
  return both;
}

function layoutOf(tags) {
  const tag = (number, usual) => tags[`t${number}`]?.[0] ?? usual;
  const [width, height, bits, compression, samples] = [tag(256), tag(257), tag(258, 1), tag(259, NONE), tag(277, tags.t258?.length ?? 1)];
  const model = tag(262, bits === 1 ? WHITE_IS_ZERO : null);
  const [colours, depths] = MODELS[model] ?? [0, []];
  const isJpeg = compression === JPEG || compression === OLD_JPEG;
  const isTiled = "t322" in tags;
  const planes = tag(284) === 2 ? samples : 1;
  const predictor = [LZW, DEFLATE, OLD_DEFLATE].includes(compression) ? tag(317, 1) : 1;
  const areUnsigned = (tags.t339 ?? []).every((format) => format === 1);
  support(depths.includes(bits) && (tags.t258 ?? []).every((one) => one === bits) && areUnsigned && samples >= colours);
  support(predictor === 1 || (predictor === 2 && bits >= 8));
  support(isJpeg ? bits === 8 && planes === 1 : model !== YCBCR);
  support(![HUFFMAN, GROUP_3, GROUP_4].includes(compression) || bits * samples === 1);
  support(model !== CMYK || tag(332, 1) === 1); // The inks could be others.
  return {
    width, height, bits, compression, samples, model, colours, planes,
    blockWidth: isTiled ? tag(322) : width,
    blockHeight: isTiled ? tag(323) : Math.min(height, tag(278) || height),
    offsets: tags.t324 ?? tags.t273,
    lengths: tags.t325 ?? tags.t279,
    hasDifferences: predictor === 2,
    hasBitsReversed: tag(266) === 2 && !isJpeg,
    alpha: samples > colours && [PREMULTIPLIED_ALPHA, ALPHA].find((kind) => kind === tag(338)),
  };
}

// Returns the bytes of one strip or tile, which should be `rows` times `rowBytes`.
async function decompress(packed, rows, rowBytes, { compression, blockWidth, samples, model, offsets }, tags, file, { JpegImage, Jbig2Image }) {
  function withUtif(decoder) {
    const bytes = new Uint8Array(rows * rowBytes);
    return bytes.subarray(0, decoder(packed, 0, packed.length, bytes, 0, 8));
  }
  function fax(K, EncodedByteAlign) {
    return Jbig2Image.instance.decode(packed, blockWidth, rows, null, { K, EncodedByteAlign, BlackIs1: true, Columns: blockWidth, Rows: rows });
  }
  function jpeg(bytes, isYcbcr) {
    const image = new JpegImage();
    image.parse(bytes);
    support(image.width >= blockWidth && image.numComponents === samples);
    // Only YCbCr is ever subsampled, whatever the tags say.
    image.adobe = { transformCode: isYcbcr || image.components.some(({ scaleX }) => scaleX < 1) };
    support(samples === 1 || samples === 3 || !image.adobe.transformCode);
    image.width = blockWidth; // Any further columns are padding.
    return image.getData({ width: blockWidth, height: image.height, isSourcePDF: true }); // Otherwise CMYK would be inverted.
  }
  switch (compression) {
    case NONE:
      return packed;
    case HUFFMAN:
      return fax(0, true);
    case GROUP_3:
      return fax((tags.t292?.[0] ?? 0) & 1, false);
    case GROUP_4:
      return fax(-1, false);
    case LZW:
      support(packed[0] === 0x80); // Before TIFF 5.0, the bits of a code had the opposite order.
      return withUtif(UTIF.decode._decodeLZW);
    case PACKBITS:
      return withUtif(UTIF.decode._decodePackBits);
    case DEFLATE:
    case OLD_DEFLATE:
      return pako.inflate(packed);
    case JPEG: // The shared tables have their own end marker, and each block has its own start marker.
      return jpeg(tags.t347 ? joined(tags.t347.subarray(0, -2), packed.subarray(2)) : packed, model === YCBCR);
    case OLD_JPEG: // Tag 513 points at a whole JPEG file, or at the header that the strip continues.
      support(tags.t513 && offsets.length === 1);
      return jpeg(joined(file.subarray(tags.t513[0]).subarray(0, tags.t514?.[0] || Infinity), packed), samples === 3);
    default:
      throw new Unsupported();
  }
}

// Fills `values` with the samples of the row that starts at byte `at`.
function unpack(bytes, at, values, bits, isLittleEndian) {
  if (bits === 8) return values.set(bytes.subarray(at, at + values.length));
  if (bits === 16) {
    const [high, low] = isLittleEndian ? [at + 1, at] : [at, at + 1];
    for (let index = 0; index < values.length; index++) values[index] = (bytes[high + 2 * index] << 8) | bytes[low + 2 * index];
  } else {
    for (let index = 0, bit = 0; index < values.length; index++, bit += bits) {
      values[index] = (bytes[at + (bit >> 3)] >> (8 - bits - (bit & 7))) & ((1 << bits) - 1);
    }
  }
}

// Returns `channels` samples for each pixel. Of 16 bits, the upper 8 are kept.
async function readSamples(file, tags, layout, channels, decoders) {
  const { width, height, bits, samples, planes, blockWidth, blockHeight, offsets, lengths } = layout;
  const [across, down, stride] = [Math.ceil(width / blockWidth), Math.ceil(height / blockHeight), samples / planes];
  const [all, values] = [new Uint8Array(width * height * channels), new (bits === 16 ? Uint16Array : Uint8Array)(blockWidth * stride)];
  const [rowBytes, shift, kept] = [Math.ceil((values.length * bits) / 8), Math.max(0, bits - 8), Math.min(stride, channels)];
  requireSound(offsets.length >= across * down * planes);
  for (let block = 0; block < across * down * Math.min(planes, channels); block++) {
    const [left, top, plane] = [(block % across) * blockWidth, (Math.floor(block / across) % down) * blockHeight, Math.floor(block / across / down)];
    const [columns, rows] = [Math.min(blockWidth, width - left), Math.min(blockHeight, height - top)];
    // Some writers give a wrong length, or none, for a block that is not compressed.
    const end = offsets[block] + (layout.compression === NONE ? rows * rowBytes : lengths[block]);
    requireSound(offsets[block] > 0 && offsets[block] < end && end <= file.length);
    const stored = file.slice(offsets[block], end);
    const packed = layout.hasBitsReversed ? stored.map((byte) => BITS_REVERSED[byte]) : stored;
    const bytes = await decompress(packed, rows, rowBytes, layout, tags, file, decoders);
    requireSound(bytes.length >= rows * rowBytes);
    for (let row = 0; row < rows; row++) {
      unpack(bytes, row * rowBytes, values, bits, file[0] === 0x49);
      if (layout.hasDifferences) for (let index = stride; index < values.length; index++) values[index] += values[index - stride];
      for (let column = 0, to = ((top + row) * width + left) * channels + plane; column < columns; column++, to += channels) {
        for (let sample = 0; sample < kept; sample++) all[to + sample] = values[column * stride + sample] >> shift;
      }
    }
  }
  return all;
}

// For a model with one sample, returns the red, the green and the blue of each value.
function paletteOf({ model, bits }, tags) {
  const length = 1 << Math.min(8, bits);
  const grey = (value) => (255 * (model === WHITE_IS_ZERO ? length - 1 - value : value)) / (length - 1);
  requireSound(model !== PALETTE || tags.t320.length === 3 * length);
  return [0, 1, 2].map((band) => Uint8Array.from({ length }, (_, value) => (model === PALETTE ? tags.t320[band * length + value] >> 8 : grey(value))));
}

// Resolves to the page's pixels as they are stored. The caller applies its orientation.
export async function decodePage(file, tags, decoders) {
  const layout = layoutOf(tags);
  const { width, height, colours, alpha } = layout;
  const channels = colours + Boolean(alpha);
  support(alpha !== PREMULTIPLIED_ALPHA || layout.model === RGB || layout.model === BLACK_IS_ZERO);
  const samples = await readSamples(file, tags, layout, channels, decoders);
  const [rgba, palette] = [new Uint8ClampedArray(4 * width * height), colours === 1 && paletteOf(layout, tags)];
  for (let from = 0, to = 0; to < rgba.length; from += channels, to += 4) {
    const opacity = (rgba[to + 3] = alpha ? samples[from + colours] : 255);
    for (let band = 0; band < 3; band++) {
      const value = palette ? palette[band][samples[from]] : samples[from + band];
      rgba[to + band] = colours === 4 ? ((255 - value) * (255 - samples[from + 3])) / 255 : alpha === PREMULTIPLIED_ALPHA ? (255 * value) / opacity : value;
    }
  }
  return new ImageData(rgba, width, height);
}
