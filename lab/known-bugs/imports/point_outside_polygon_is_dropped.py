"""A point outside its feature's polygon, but inside the bounding box, is neither closed nor reported.

--control makes the point a feature of its own.
"""

from import_harness import create_collection, create_feature, find_cell, import_file, offset_point, run_checks

ORIGIN = (32.7, -96.9)


def list_checks(is_control):
    offsets = [(0, 0), (500, 0), (10_000, 9_500), (10_000, 10_000), (0, 0)]
    ring = [list(offset_point(ORIGIN, *offset))[::-1] for offset in offsets]
    point = offset_point(ORIGIN, 1_000, 9_000)
    features = [create_feature("Polygon", [ring], name="river"), create_feature("Point", list(point)[::-1])]
    if not is_control:
        geometries = [feature["geometry"] for feature in features]
        features = [features[0] | {"geometry": {"type": "GeometryCollection", "geometries": geometries}}]
    result = import_file(create_collection(*features))
    is_frozen = find_cell(point) in result.list_frozen_cells()
    yield (
        is_frozen or (result.exit_code == 1 and "NOT CLOSED" in result.messages),
        "the point 5.6 km outside the polygon is closed, or reported as NOT CLOSED",
        f"frozen: {is_frozen}; exit code {result.exit_code}; standard error: {result.messages!r}",
    )


run_checks(list_checks)
