package e2e

import (
	"testing"

	"farsnap/internal/lab/labtest"
)

func TestMain(m *testing.M) {
	// These tests bound the daemons' memory, which the detector multiplies, and the bytes
	// that cross the link while they work.
	labtest.WithoutRaceDetector = true
	m.Run()
}
