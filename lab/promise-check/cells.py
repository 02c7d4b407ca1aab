"""H3 parents, and the classes of cells that no plan of the load distinguishes.

A plan names cells of NAMED_CELLS, or parents of at most BLOCK_RESOLUTION. So all other cells of one such block have
the same state, and the checker evaluates only one representative of them.
"""

import functools
from collections import Counter
from collections.abc import Iterable

from airspace import AREAS, CELLS, derive_cell

CELL_RESOLUTION = 9
BLOCK_RESOLUTION = 5
MAX_RESOLUTION = 15
RESOLUTION_SHIFT = 52
ROUTE_AREAS = [
    [derive_cell(d2=area, d6=3, d8=index // 7, d9=index % 7) for index in range(28)] for area in range(len(AREAS))
]
NAMED_CELLS = frozenset(CELLS).union(*ROUTE_AREAS)


def get_parent(cell: str, resolution: int) -> str:
    index = int(cell, 16) & ~(15 << RESOLUTION_SHIFT) | resolution << RESOLUTION_SHIFT
    return format(index | (1 << 3 * (MAX_RESOLUTION - resolution)) - 1, "x")


@functools.cache
def list_children(cell: str) -> tuple[str, ...]:
    """Returns the descendants of a hexagon at CELL_RESOLUTION, in ascending order."""
    resolution = int(cell, 16) >> RESOLUTION_SHIFT & 15
    indexes = [int(cell, 16) + (CELL_RESOLUTION - resolution << RESOLUTION_SHIFT)]
    for level in range(resolution + 1, CELL_RESOLUTION + 1):
        indexes = [index - (7 - digit << 3 * (MAX_RESOLUTION - level)) for index in indexes for digit in range(7)]
    return tuple(format(index, "x") for index in indexes)


@functools.cache
def get_representative(cell: str) -> str:
    return cell if cell in NAMED_CELLS else list_children(get_parent(cell, BLOCK_RESOLUTION))[-1]


@functools.cache
def count_class_members(cells: tuple[str, ...]) -> Counter[str]:
    """Returns how many distinct cells of each class the cells and parents cover, by representative."""
    return Counter(map(get_representative, dict.fromkeys(child for cell in cells for child in list_children(cell))))


def list_representatives(cells: Iterable[str]) -> list[str]:
    return list(count_class_members(tuple(cells)))
