# The cell limit counted a cell once for each leg

Reports: files 17
Status: fixed

Found by an independent tester (a model) of the importers. `POST /v1/flights` refused a dense line over 24 cells as covering more than 5,000.

Cause: one counter bounded both the cells and the work. Fix: the limit counts distinct cells, and the sum over all shapes has its own limit and
message: 100,000 for a request and 1,000,000 for a file.

Test: `CoordinateConverterTest.countsACellOnceHoweverManyLegsTouchIt`. Cost: a conversion may visit 20 times as many cells as before; its time was not
measured.
