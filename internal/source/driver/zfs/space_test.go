package zfs

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"farsnap/internal/source/driver"

	"github.com/stretchr/testify/require"
)

func TestAPauseDuringAMeasurementDoesNotPutOffTheNext(t *testing.T) {
	require.Equal(t, 10*time.Second, restAfter(time.Second))
	require.Less(t, restAfter(time.Hour), time.Minute)
}

func TestARefquotaIsNoShortageOfRoom(t *testing.T) {
	top := row{"name": "p/t", "used": "300", "available": "15", "referenced": "5", "refquota": "20"}
	pool := row{"name": "p", "available": "900"}
	free := func(rows ...row) any {
		free, _, err := roomOf("p/t", rows)
		return cmp.Or[any](errors.Unwrap(err), free)
	}
	require.EqualValues(t, 900, free(top, pool))
	require.Equal(t, driver.ErrUnmeasured, free(top, row{"name": "p/other", "available": "1", "quota": "1"}))
	for _, name := range []string{"p/other", "p/t/child"} {
		require.EqualValues(t, 900, free(top, pool, row{"name": name, "available": "1300", "reservation": "500", "used": "100"}), name)
	}
	require.EqualValues(t, 1300, free(top, row{"name": "p", "available": "1300", "reservation": "500", "used": "100"}))
	top["quota"] = "400"
	require.EqualValues(t, 100, free(top, pool))
}

func TestARefreservationHidesNoShortage(t *testing.T) {
	s := newSite(t, newPool(t), "-o refreservation=64M")
	s.harness()
	space, err := s.driver.Space(t.Context())
	require.NoError(t, err)
	pool, err := list(t.Context(), "name,available", s.pool)
	require.NoError(t, err)
	require.InDelta(t, pool[0].number("available"), space.Free, 8<<20)
}
