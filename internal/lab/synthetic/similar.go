package synthetic

import "fmt"

const (
	// Programs is how many the burst's Mixed variant has, and so how many environments Spec.Similar makes.
	Programs = 30
	// differingShare of an environment's bytes are in files that differ from every other's.
	differingShare  = 0.13
	minSimilarFiles = 10_000
)

// addEnvironments repeats the shared set's areas. Their keys stay, and with them all names and sizes.
func (m *Model) addEnvironments(root *area) {
	originals := m.areas[1:]
	for env := int64(1); env < Programs; env++ {
		copies := map[*area]*area{root: root}
		for _, original := range originals {
			name := original.name
			if original.parent == root {
				name = fmt.Sprintf("%s-%d", name, env+1)
			}
			a := m.addWithKey(original.key, copies[original.parent], name, sharedArea, original.cells, original.ring)
			a.env, a.uid, copies[original] = env, 20_000+uint32(env), a
		}
	}
	// Going from the largest down gives the share exactly, though a few files have much of the bytes.
	m.differs = make([]bool, m.sharedCells)
	var all, differing float64
	for pair := m.sharedCells - 1; pair >= 0; pair-- {
		size := float64(m.sharedSize(pair))
		if all += size; differing+size <= differingShare*all {
			m.differs[pair], differing = true, differing+size
		}
	}
}

func (m *Model) sharedSize(pair int64) int64 {
	return sharedSizes.at((float64(pair) + 0.5) / float64(m.sharedCells))
}
