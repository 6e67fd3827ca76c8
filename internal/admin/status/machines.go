package status

import (
	"fmt"

	"farsnap/internal/base/config"
	"farsnap/internal/source/console"
)

// MachineText describes one of the source's machines.
func MachineText(m console.Machine) string {
	role := "serves reads"
	switch {
	case !m.Up:
		return m.Address + " doesn't answer"
	case m.TakesSnapshots:
		role = "takes the snapshots"
	}
	return fmt.Sprintf("%s %s, has snapshot %d, and sends %s; stores connected: %d", m.Address, role, m.Newest, config.Rate(m.BytesPerSecond), m.Stores)
}
