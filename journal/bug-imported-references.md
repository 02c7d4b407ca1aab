# Different flights shared one booking, and a stated reference missed some

Reports: apps 5, apps 6
Status: fixed

An independent tester (a model), area clients and importers, found both.

| report | how it showed | cause | fix |
|---|---|---|---|
| 6 | Five missions 3 m apart were all reported admitted in cells of capacity 4. | Each was called `mission` and had the same triples, so they were one plan. | An unnamed flight's reference ends with a checksum of its positions and heights. The checksum ignores how the file is saved. |
| 5 | `cancel --reference X` left flights of `import --reference X` active. | Every later feature became `#2 X` and so on, without a message. | Only one that would otherwise merge with an earlier plan is numbered, and a message names it. |

Two files with the same name and the same cover are still one plan, as the contract has it.

**Test.** Both methods of `PlanLabelsTest` failed before.

**Cost.** Such files give new references, and so new ids.
