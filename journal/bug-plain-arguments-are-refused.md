# Times from the generated Python client, and coarser cells in commands, are refused

Reports: v5 clients 3, v5 clients 7, and a lead of v5 clients
Status: fixed

An independent tester (a model) found three refusals in plain use:

- openapi-generator's Python client writes the offset in a query as `+0000`. Time parameters now accept that. Bodies stay strict RFC 3339.
- `--cells` did not expand a coarser cell, as the API does. It now uses the API's `CellExpander`.
- The examples needed a scheme in `SKYWAY_ENDPOINT`, unlike the commands. They now use `https://` with a token, and `http://` without.

**Tests.** `generated_clients/python_client.py`, `test_closure_of_a_coarser_cell_covers_its_children` and `test_client_faults.py`. The tester's scripts
show the first two on 0.4.0.

**Cost.** None.
