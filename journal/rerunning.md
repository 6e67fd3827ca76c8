# Keeping a tree for a later job

**Problem.** An unused pin lapsed after a day, `pins` showed no end, and a lapsed name got a newer tree without a word.

**`--for` is a lifetime, not a date.** A date would bring the wall clock into lapses, and a leader whose clock jumps would end pins. A lifetime runs on the destination's uptime like the others.
The price is that each use extends it. It changes under `Pin.changed`, as sharing does, so it is witnessed, and a late request can't undo it.

**`--like` an evacuated pin.** The stores label blocks with pins' ids, and free them once those have ended. Last week's pin is the likeliest to be evacuated.

| Option | Why not |
|---|---|
| Refuse | It fails just when it is wanted |
| Start the copy at its own hold, to be rescued as after a restore | Ending the model before that is over loses files. It needs the source, and the stores read all blocks again |
| The copy takes the model's hold, and lists it in `inherits` (chosen) | A chain is limited to 16, so that a page of pins fits a message. An heir also keeps what its model evacuates later |

The index `heir/` is written wherever a pin is added or removed, so pins that are handed back rebuild it. A store's question costs one more range read for each id.
`stores/pin-like-an-evacuated-one-outlives-it` ends the model, waits until another pin's blocks have been freed, and reads all files.

**`sbatch`.** The plug-in runs `farsnap slurm attach` to check flags, so the rules aren't written again in C. A submission without such a flag starts no process.
