# `import` drops a point outside its feature's polygon

Reports: last clients 2
Status: fixed

An independent tester (a model) of the clients imported a `GeometryCollection` of a diagonal polygon and a point 5.6 km outside it.
The point was neither closed nor reported, and the exit code was 0.

**Cause.** `ClosureGeometry.addMarkers` took any point in the bounding box of a volume for that volume's label.

**Fix.** It tests the shape.

**Cost.** A label that lies outside its concave polygon is reported as `NOT CLOSED`.

**Test.** `lab/known-bugs/imports/point_outside_polygon_is_dropped.py`.
