package slurm_test

import "testing"

// The agent charges a failed read to the step that the reader descends from.
func TestAStepAdoptsItsOrphans(t *testing.T) {
	if !isolate(t) {
		return
	}
	const untilAdopted = `until read _ _ _ parent _ </proc/self/stat; grep -qsx slurmstepd /proc/$parent/comm; do sleep 0.1; done`
	j := newRig(t, "").submit(t, `sh -c '(`+untilAdopted+`; echo adopted) &' | cat`)
	j.awaitLines("adopted")
	j.awaitState("COMPLETED")
}
