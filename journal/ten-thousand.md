# 10,000 workers

## The question for many machines

**Does the site's work for each worker stay level, at most 1.3 times, from 1,500 to 10,000?** One machine can't say: a library client takes 28 MB and a connection to each store,
and a starved site does other work than one with its own cores.

The `crowd` variant gives every worker the same work at any number. In the plain burst, early workers stream until the last is ready, so a longer burst costs more for each.
The first version read the first 1,000 shared files. Those lie scattered among 16,000, so look-ahead gave up on them, and 40 clients took 11 s for that step. With one whole package they take 3 s.

On five cores, with 16 stores and 2.5M files (single runs):

| Clients | CPU for each, ms: source, catalog nodes, stores | Calls for each: catalog nodes, stores | Stores' connections for each |
|---|---|---|---|
| 36 | 66, 83, 222 | 62, 346 | 18.8 |
| 240 | 29, 42, 179 | 87, 311 | 16.0 |
