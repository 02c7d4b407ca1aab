# A centre line delayed the refusal of a large flight

Reports: final clients 2
Status: fixed

An independent tester (a model) of the limits sent `POST /v1/flights` an F3548 document with large circles and a line. Its 413 took 4 s, and the operator's other flights waited behind it.

Cause: `Volume4dReader` checked the line with the cell limit of a file, 500,000, and not the request's 5,000.

Fix: `ImportContext` holds the limit, and creates every `CellCover` of an import.

Test: `CoordinateConverterTest.appliesItsCellLimitToTheCheckOfACentreLine`. Cost: none.
