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

A name that no list has says nothing, and neither does its value: a hold of 600 and a length of 600 look alike. Refusing every numeric attribute would refuse most GIS exports that 0.4.0 accepts. That is reasoned; nothing was built.
`AttributeCheckTest.ignoresHoldInUnknownLanguage` expects the bug.
