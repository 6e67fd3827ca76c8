package zfs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPauseDuringAMeasurementDoesNotPutOffTheNext(t *testing.T) {
	require.Equal(t, 10*time.Second, restAfter(time.Second))
	require.Less(t, restAfter(time.Hour), time.Minute)
}
