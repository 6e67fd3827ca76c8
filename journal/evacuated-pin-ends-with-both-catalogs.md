# An evacuated pin ends when both sites lose their catalogs

What is left of K10, found while fixing it. `e2e/bugs/remaining/evacuated-pin-ends-with-both-catalogs.sh` shows it.

`source.dir` and all catalog nodes are lost together. The source lists each pinned snapshot again from its hold, but an evacuated pin has none. Its files are on the
stores, and nobody has its names, so the pin ends and its views get `ESTALE`. That breaks PIN1.

Open, and untried. A fix needs a third copy of such a tree, on the stores or beside the source's holds.
