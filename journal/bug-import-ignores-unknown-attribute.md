# An import can hold or close too little with exit code 0

Reports: K12
Status: partly fixed

Found by reading, as the remainder of [the importer's guesses](import-guesses.md).

| case | state |
|---|---|
| A last or full page of a download | [Detected now](bug-sync-judges-files-separately.md) |
| A page without any marker | It equals a complete file, so no reader can detect it |
| An area's unknown height or time attribute | No bug: the area then takes all layers and all time |
| A route's height or hold under an unknown name | Open |
| The FAA's readers on real downloads | An independent tester (a model) has since run five real notices. They showed [one bug](bug-sync-judges-files-separately.md). No real facility map was run |

A name that no list has says nothing, and neither does its value: a hold of 600 and a length of 600 look alike. So an importer treats both files alike. It can only accept both, refuse both, or reserve for every reading of the number, which is unbounded for a unit that it does not know.
The manual of 0.4.0 says that it "ignores other attributes", and programs that follow it must keep working. That excludes the last two, so no fix exists. The import warns of each such attribute.
`AttributeCheckTest.ignoresHoldInUnknownLanguage` expects the bug.
