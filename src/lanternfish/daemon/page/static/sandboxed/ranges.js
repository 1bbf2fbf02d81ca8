// Lets PDF.js show a page without reading the whole file. pdf.html appends this to the source of the library's worker, so it can use
// the classes that are defined there, and patches in the calls to it. It also defines PROVES_EVERY_NUMBER, which the reader may ask for.

// The most pieces of the file that are fetched only to check that a page has the right number.
const MAX_CHECKED_PIECES = 8;

// ---- Pictures and forms ("XObjects")
//
// PDF.js loads all that a page's resources list, and many programs give all pages one list. Here each is loaded only if it is drawn.

const xobjectLists = new Set(); // The dictionaries of XObjects, or the ids of those that are objects of their own.

function noteXobjectList(resources) {
  const list = resources instanceof Dict && resources.getRaw("XObject");
  if (list) xobjectLists.add(list instanceof Ref ? list.toString() : list);
}

// Tells the library's loader whether to stop at an object.
function isXobjectList(object) {
  noteXobjectList(object);
  return object instanceof Dict && (xobjectLists.has(object) || xobjectLists.has(object.objId));
}

const loadObjects = ObjectLoader.load;
ObjectLoader.load = (dictionary, keys, xref) => (noteXobjectList(dictionary), loadObjects(dictionary, keys, xref));

// Stands in for `new Promise(draw)` where the library draws an XObject.
const onceLoaded = (list, name, xref, draw) => loadObjects(list, [name], xref).then(() => new Promise(draw));

// Each would cost its own round trips, so those that a page's contents name are asked for together beforehand.
const { loadResources } = Page.prototype;
Page.prototype.loadResources = async function (keys) {
  const [contents] = await Promise.all([this.getContentStream(), loadResources.call(this, keys)]);
  const list = this.resources.get("XObject");
  if (!(list instanceof Dict) || this.xref.stream.isDataLoaded) return;
  try {
    await loadObjects(list, Array.from(bytesToString(contents.getBytes()).matchAll(/\/([^\s/]{1,127})\s+Do\b/g), ([, name]) => name), this.xref);
  } catch {
    // The library draws what it can of damaged contents.
  }
};

// A page on which nothing blends may be drawn straight onto white. The other way is right for every page.
const { hasBlendModes } = PartialEvaluator.prototype;
PartialEvaluator.prototype.hasBlendModes = function (...given) {
  return !this.xref.stream.isDataLoaded || hasBlendModes.apply(this, given);
};

// ---- The tree of pages
//
// To reach a page, PDF.js reads the dictionary of every page before it, and those are spread over the whole file. In a node that has as
// many children as pages, the nth child is the nth page, unless one child is an empty subtree and another makes up for it.

const leaves = new RefSet();
const unevenNodes = new WeakSet(); // Their arrays of children.
let objectLengths; // By offset.

function lengthOfObjectAt(offset, xref) {
  if (!objectLengths) {
    const offsets = [xref.stream.end];
    for (let number = Math.min(xref.trailer.get("Size"), xref.stream.end); number > 0; number--) {
      if (xref.getEntry(number)?.uncompressed) offsets.push(xref.getEntry(number).offset);
    }
    objectLengths = new Map(offsets.sort((a, b) => a - b).map((one, index) => [one, offsets[index + 1] - one]));
  }
  return objectLengths.get(offset);
}

// Resolves to whether the child at `index` of such a node is the page at that index.
//
// That is proved if it is a page, and so are all children on one side of it. Where that would cost too much, a subtree is looked
// for: among the children that have arrived anyway, those that are compressed together, and the shortest, since it has less to say than a page.
// Finding none proves nothing, so pdf.html is then told that the page's `number` is unproved.
async function isPageAtItsIndex(kids, index, xref, number) {
  if (unevenNodes.has(kids) || !kids.every((kid) => kid instanceof Ref && xref.getEntry(kid.num))) return false;
  const { stream } = xref;
  const entryOf = (kid) => xref.getEntry(kid.num);
  const pieceOf = (kid) => Math.floor((entryOf(kid).uncompressed ? entryOf(kid) : xref.getEntry(entryOf(kid).offset))?.offset / stream.chunkSize);
  const hasArrived = (kid) => stream.hasChunk(pieceOf(kid));
  const unchecked = (some) => some.filter((kid) => !leaves.has(kid));
  let checked = unchecked(index < kids.length / 2 ? kids.slice(0, index + 1) : kids.slice(index));
  const isSampled = !PROVES_EVERY_NUMBER && new Set(checked.filter((kid) => !hasArrived(kid)).map(pieceOf)).size > MAX_CHECKED_PIECES;
  if (isSampled) {
    const isCheap = (kid) => hasArrived(kid) || !entryOf(kid).uncompressed;
    const byLength = new Map(unchecked(kids).filter((kid) => !isCheap(kid)).map((kid) => [lengthOfObjectAt(entryOf(kid).offset, xref), kid]));
    kids.shortest ??= [...byLength].sort(([a], [b]) => a - b).slice(0, MAX_CHECKED_PIECES / 2).map(([, kid]) => kid);
    checked = [kids[index], ...kids.shortest, ...unchecked(kids).filter(isCheap)];
  }
  await Promise.all(checked.map(async (kid) => {
    const child = await xref.fetchAsync(kid).catch(() => null); // One damaged page must not hide the others.
    child instanceof Dict && child.has("Kids") ? unevenNodes.add(kids) : leaves.put(kid);
  }));
  if (isSampled && !unevenNodes.has(kids)) postMessage({ unproved: number });
  return !unevenNodes.has(kids);
}
