# A private mapping misses the job's own write

Found in the work on layers. A private mapping, or one of a descriptor from before the first change, stays on the snapshot's file. The refusal that cures shared mappings would stop correct programs here.

Open.
