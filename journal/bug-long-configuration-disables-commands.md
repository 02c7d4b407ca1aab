# A long history of capacity changes disabled the operator's commands

Reports: v5 operations 2
Status: fixed

Found by an independent tester (a model) of the operator's tools. After 290 changes of 53,000 cells, which is 60% of the documented limit, `backup`, `operator suspend`, `archive`, `layout change`
and every other change failed with "the answer needs over 256 MiB". The history never shrinks, so they failed for good.

**Cause.** Each command read the whole history with all its cells in one answer, mostly to learn the version.

| option | assessment |
|---|---|
| only pages | not built: an urgent suspension would first read 280 MB |
| only an answer without cells | not built: `config show`, `config history` and `config airspace --file` need the cells |
| **both** | chosen |

**Fix.** `GET /v1/configuration` takes `cells=false` and `after_version=N`; without them its answer is unchanged. Commands read without cells, except those three, which read pages of about 10 MB.
`config airspace` also reads the last change of the rules, to recognize a repetition. A node of 0.4.0 refuses the parameters, and is then asked for the whole answer.

**Test.** `test_configuration_history.py`. The tester's script shows the bug on release 0.4.0.

**Cost.** One refused request for each read from a node of 0.4.0. The answer without parameters still has the limit of 256 MiB.
