package synthetic

import (
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/source/driver"
)

func discard([]driver.File) error { return nil }

func BenchmarkNew(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		newModel(b, Spec{Files: 800_000_000})
	}
}

func BenchmarkScan(b *testing.B) {
	tr := newModel(b, Spec{Files: fullFiles}).At(0)
	for b.Loop() {
		require.NoError(b, tr.scan(b.Context(), discard))
	}
	b.ReportMetric(fullFiles*float64(b.N)/b.Elapsed().Seconds(), "files/s")
}

func BenchmarkChanges3M(b *testing.B) {
	m := newModel(b, Spec{Files: fullFiles})
	for b.Loop() {
		require.NoError(b, m.At(Clock(0).After(3_000_000)).changesSince(b.Context(), m.At(0), discard))
	}
}

func BenchmarkRead(b *testing.B) {
	e, data := lookup(b, newModel(b, Spec{Files: fullFiles}).At(0), BigRandom), make([]byte, 256<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, _ = e.ReadAt(data, 0)
	}
}

func BenchmarkCheck(b *testing.B) {
	tr := newModel(b, Spec{Files: fullFiles}).At(0)
	for _, name := range []string{BigRandom, BigText} {
		b.Run(name, func(b *testing.B) {
			e, data := lookup(b, tr, name), make([]byte, 256<<10)
			_, err := e.ReadAt(data, 0)
			require.NoError(b, err)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				require.True(b, e.Has(data, 0))
			}
		})
	}
}
