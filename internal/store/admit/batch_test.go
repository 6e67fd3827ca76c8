package admit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWhenABatchIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ran := make(chan []int, 8)
		b := Batches[string, int]{Full: 10, Run: func(_ string, items []int) { ran <- items }}
		expect := func(after time.Duration, items ...int) {
			t.Helper()
			began := time.Now()
			assert.Equal(t, items, <-ran)
			assert.Equal(t, after, time.Since(began))
		}
		b.Add("a", 1, 1, time.Minute)
		b.Add("a", 2, 1, time.Second)
		b.Add("a", 3, 1, time.Hour)
		hurry := b.Add("b", 4, 1, time.Hour)
		expect(time.Second, 1, 2, 3)
		hurry()
		expect(0, 4)

		b.Add("b", 5, 9, time.Hour)
		hurry() // It was for an earlier batch.
		b.Add("b", 6, 1, time.Hour)
		b.Add("b", 7, 1, time.Hour)
		expect(0, 5, 6)
		b.Flush(2, func(key string) bool { return key == "b" })
		b.Add("b", 8, 1, time.Hour)
		b.Flush(2, func(key string) bool { return key == "b" })
		expect(0, 7, 8)
		synctest.Wait()
		assert.Empty(t, b.lines)
	})
}

func TestABatchGathersWhileItWaitsForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ran := make(chan []int, 8)
		b := Batches[string, int]{Full: 3, AtOnce: 1, Run: func(_ string, items []int) { ran <- items; time.Sleep(time.Minute) }}
		for i := range 6 {
			b.Add("slow", i, 1, 0)
			synctest.Wait()
		}
		assert.Equal(t, []int{0}, <-ran)
		b.Add("other", 9, 1, 0)
		for _, items := range [][]int{{9}, {1, 2, 3}, {4, 5}} {
			assert.Equal(t, items, <-ran)
		}
		time.Sleep(time.Hour)
	})
}
