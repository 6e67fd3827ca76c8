# An ended name of a Slurm job is free again

What is left of K1, found by reading. `e2e/bugs/remaining/slurm-name-is-free-again.sh` shows it.

A name under `slurm/` is forgotten with the record of its pin, after seven pin lifetimes, and a worker that asks for it then gets a newer tree. That breaks PIN3.
`forget` in `control/lapse.go` does so on purpose, since job ids come round again.

Open, and untried. Such names could be kept like users' names, up to the limit of 200,000, if a job with a reused id could always start its name afresh. Past that
limit any ended name is still forgotten.
