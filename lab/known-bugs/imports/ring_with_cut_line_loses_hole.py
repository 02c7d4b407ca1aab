#!/usr/bin/env python3
"""A ring that reaches its hole by a cut line (winding number 0 inside) now closes that hole too.

The control states the hole as a second ring.
"""

from import_harness import create_feature, create_square, find_cell, import_file, run_checks

CENTER = (46, 7)


def list_checks(is_control):
    outline, hole = create_square(CENTER, 3000), create_square(CENTER, 1500)[::-1]
    rings = [outline, hole] if is_control else [outline + hole + outline[:1]]
    cells = import_file(create_feature("Polygon", rings)).list_frozen_cells()
    yield bool(cells) and find_cell(CENTER) not in cells, "the hole stays open", f"{len(cells)} cells are closed"


run_checks(list_checks)
