// The cell lists of plans. In a large one, an H3 parent stands for all its descendants.

const MAX_RESOLUTION = 15;
const RESOLUTION_SHIFT = 52n;
const BASE_CELL_SHIFT = 45n;
const PENTAGON_BASE_CELLS = [4, 14, 24, 38, 49, 58, 63, 72, 83, 97, 107, 117];

let cellResolution;

export function setCellResolution(resolution) {
  cellResolution = resolution;
}

function getResolution(cell) {
  return Number.parseInt(cell[1], 16);
}

/** An index has three bits for each resolution. Those above its own are all set. */
function getUnusedBits(resolution) {
  return (1n << BigInt(3 * (MAX_RESOLUTION - resolution))) - 1n;
}

/** Returns the ancestor or the central descendant of `cell` that has `resolution`. */
export function convertCell(cell, resolution = cellResolution) {
  const usedBits =
    BigInt(`0x${cell}`) & ~(0xfn << RESOLUTION_SHIFT) & ~getUnusedBits(getResolution(cell));
  const index = usedBits | (BigInt(resolution) << RESOLUTION_SHIFT) | getUnusedBits(resolution);
  return index.toString(16);
}

function isPentagon(cell) {
  return (
    PENTAGON_BASE_CELLS.includes(Number((BigInt(`0x${cell}`) >> BASE_CELL_SHIFT) & 0x7fn)) &&
    convertCell(convertCell(cell, 0), getResolution(cell)) === cell
  );
}

export function countCells(cells) {
  return cells.reduce((sum, cell) => {
    const count = 7 ** (cellResolution - getResolution(cell));
    return sum + (count > 1 && isPentagon(cell) ? 1 + (5 * (count - 1)) / 6 : count);
  }, 0);
}

/** Returns a function that tells whether `cells` has a cell or one of its ancestors. */
export function createCellMatcher(cells) {
  const cellSet = new Set(cells);
  const resolutions = [...new Set(cells.map(getResolution))];
  return (cell) =>
    cellSet.has(cell) ||
    resolutions.some(
      (resolution) =>
        resolution < getResolution(cell) && cellSet.has(convertCell(cell, resolution)),
    );
}

/** Returns a function that tells whether another list shares a cell with `cells`. */
export function createOverlapMatcher(cells) {
  const hasCell = createCellMatcher(cells);
  return (otherCells) => {
    const parents = otherCells.filter((cell) => getResolution(cell) < cellResolution);
    return (
      otherCells.some(hasCell) || (parents.length > 0 && cells.some(createCellMatcher(parents)))
    );
  };
}
